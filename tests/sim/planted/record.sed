# Bugs of the fleet record, planted as in bugs.sed.

# in protocol/record/quorum.cpp
s/record\.is_named\(id, voice->second\.life\)/& || PLANTED("disks_are_trusted")/
s/count\.answered == all/count.answered + PLANTED("all_but_one") >= all/
s/const bool needs_three = /&PLANTED("two_of_three") ? false : /

# in protocol/record/acceptor.cpp
s/!file_\.has_synced\(owed\.second\.write\)/& \&\& !PLANTED("vote_before_sync")/
s/bid\.ballot < pledge_\.promised/& \&\& !PLANTED("promise_broken")/
s/highest = holds_value\(\)/& \&\& !PLANTED("reply_hides_value")/
s/return holds_value\(\)/& \&\& !PLANTED("value_left_waiting")/

# in protocol/record/proposer.cpp
s/vote\.accepted > round_->accepted/& \&\& !PLANTED("earlier_value_ignored")/

# in protocol/record/spreading.cpp
s/if \(is_another_branch\(record_, \*arrival_\.record\)/& \&\& !PLANTED("any_snapshot_will_do")/

# in protocol/record/questions.cpp
s/history_\.has_had\(reply\.mark\)/(& || PLANTED("any_history_confirms"))/
s/reply\.nonce != nonce_/(& \&\& !PLANTED("any_reply_will_do"))/

# in protocol/record/record_file.cpp
s/return is_third_disk\(\)/& \&\& !PLANTED("set_on_two_disks")/
s/if \(inventory\.disk != 0/& \&\& !PLANTED("life_outlasts_disk")/

# in protocol/record/docket.cpp
s/return history_\.may_have\(one\.tag, petition\.basis\)/& \&\& (!PLANTED("repeats_are_decided") || petition.basis + 1 == record.entry)/

# in protocol/record/changes.cpp
s/record_\.witnesses\.erase\(change\.machine\);/& if (PLANTED("two_seats_at_once")) record_.witnesses.erase(record_.witnesses.begin());/
s/^    news_\.lives\.push_back\(machine\.id\);/& static unsigned admissions = 0; if (PLANTED("impure_change")) machine.revision = ++admissions;/

# in protocol/record/keeper.cpp
s/if \(!is_named\(\) &&/& !PLANTED("never_admitted") \&\&/

# in protocol/residents/residents.cpp
s/is_home && !has_arrived/& \&\& !PLANTED("move_waits_for_nobody")/
