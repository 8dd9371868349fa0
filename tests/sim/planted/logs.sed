# Bugs in the keeping of logs. See bugs.sed.

# in protocol/state/log_pages.cpp
s/std::min\(named\.end, start \+ file->second\.pages\)/(PLANTED("start_trusts_all") ? start + file->second.pages : &)/

# in protocol/state/log_removal.cpp
s/^    store_\.blank_replaced\(\);/if (!PLANTED("replaced_heads_stay")) &/
s/store_\.is_blind\(\) \|\| std::any_of/(store_.is_blind() \&\& !PLANTED("removes_while_blind")) || std::any_of/

# in ipc/log_format.cpp
s/taken\.sum != sum_of_page\(page\)/(& \&\& !PLANTED("no_page_sum"))/

# in protocol/state/log_pages.cpp
s/^      for \(const PageRange hole : file->second\.holes\) \{/& if (PLANTED("holes_count")) break;/

# in protocol/state/log_gate.cpp
s/^      gap\.end = std::min\(gap\.end, one->in_ring\.first\);/if (!PLANTED("ring_not_awaited")) &/
s/logs_\.take_wide_stretch\(run, gap\)/PLANTED("gate_borrows_nothing") ? nullptr : &/
s/one->is_refused \&\& /&!PLANTED("refused_ring_is_awaited") \&\& /

# in protocol/state/store_heads.cpp
s/^  std::optional<Stamp> newest;/& if (PLANTED("empty_disk_is_proof")) newest.emplace();/

# in protocol/state/page_pulls.cpp
s/later->second\.sources\.front\(\) == machine/& \&\& !PLANTED("queued_asks_time_out")/
s/newest >= get\.saved/(& || PLANTED("old_disk_is_proof"))/
s/logs_\.is_hung\(\)/(& \&\& !PLANTED("hung_disk_is_awaited"))/
s/const bool is_gone = source != context_\.self \&\& /&!PLANTED("gone_source_is_awaited") \&\& /

# in protocol/state/log_desks.cpp
s/ahead\.size\(\) < kMostAhead/& \&\& !PLANTED("desks_pull_nothing_ahead")/

# in protocol/state/page_answers.cpp
s/session\.has_room\(lane\) \? pace/!(PLANTED("messages_fill_the_window") \&\& lane.kept() > 400'000) \&\& &/

# in protocol/state/page_pace.cpp
s/queued <= allowed/& || PLANTED("queues_are_ignored")/
s/\+\+late_rounds_ > kMostLateRounds|cuts_ >= kFruitlessCuts/& \&\& !PLANTED("delay_is_always_own")/

# in protocol/state/placement.cpp
s/^  pulling_at_\[/if (!PLANTED("progress_is_ignored")) &/
s/const Time grace = has_told/& \&\& !PLANTED("no_member_grace")/

# in protocol/state/set_changes.cpp
s/if \(change\.reading\.has_log\(\)\) change/if (change.reading.has_log() \&\& !PLANTED("repair_moves_all")) change/
s/if \(change\.plan\.rehearses \&\& !change\.plan\.is_trial/& \&\& !PLANTED("rehearsal_goes_on")/

# No bug: see world/as_logs.hpp.
# in protocol/state/fetches.cpp
s/if \(!found\.kind\.is_head/& || PLANTED("as_logs")/

# in protocol/state/store.cpp
s/one\.is_live \&\& /(one.is_live || PLANTED("any_head_outlives")) \&\& /
s/^(    losses_ \+= stamp|  \+\+losses_;)/if (!PLANTED("lost_commit_stays_taken")) &/

# in protocol/state/set_reading.cpp
s/damaged_\.count != 0/& \&\& !PLANTED("damage_is_never_outlived")/
