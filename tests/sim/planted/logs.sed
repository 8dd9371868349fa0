# Bugs in the keeping of logs. See bugs.sed.

# in protocol/state/log_pages.cpp
s/std::min\(named\.end, start \+ file->second\.pages\)/(PLANTED("start_trusts_all") ? start + file->second.pages : &)/

# in protocol/state/log_removal.cpp
s/^    store_\.blank_replaced\(\);/if (!PLANTED("replaced_heads_stay")) &/
s/store_\.is_blind\(\) \|\| std::any_of/(store_.is_blind() \&\& !PLANTED("removes_while_blind")) || std::any_of/

# in ipc/log_format.cpp
s/taken\.sum != sum_of_page\(page\)/(& \&\& !PLANTED("no_page_sum"))/
