# Each substitution plants a bug that HEARSAY_PLANT switches on. A line "# in FILE" has the build
# rewrite a copy of that file of src/.

# in knowledge/difference.cpp
s/if \(in\.byte\(\) != count_/& \&\& !PLANTED("no_reference_check")/

# in knowledge/tracked_row.cpp
s/^  is_coded_ = false;/if (!PLANTED("stale_coded_row")) &/
s/doubtful \|= other/if (other.outdated == nullptr || !PLANTED("skip_from_any_base")) &/
s/BlockSet doubtful = /&PLANTED("never_behind_base") ? BlockSet() : /

# in protocol/sessions/receive_stream.cpp
s/timestamp_ = piece\.timestamp;/if (PLANTED("no_offset_check") \&\& held_.empty() \&\& piece.offset > received_) start_ = received_ = piece.offset;\n&/

# in protocol/epochs/reservation.cpp
s/floors_\.saved_version\(\) >= proposal_version_/(& || PLANTED("number_before_sync"))/
s/era_at\(context_\.host\.wall_clock\(\)\)/(PLANTED("no_clock_floor") ? 0 : &)/

# in protocol/messages/channels/inbound.cpp
s/\+\+context_\.metrics\.messages_repeated;/& if (PLANTED("repeat_teaches")) merge(receiver, run, row);/
s/if \(letter\.flags\.has_entries\) receiver\.inbox\.stage/if (!PLANTED("never_staged")) &/
s/const bool repeated = /&!PLANTED("no_dedup") \&\& /
s/receiver\.row\.merge\(\*row\)/receiver.row.merge(PLANTED("no_merge") ? CodedRow(receiver.row.row()) : *row)/
s/if \(!is_read\)/if (!is_read \&\& !PLANTED("queued_without_base"))/
s/\(!run\.leads/& \&\& !PLANTED("no_order_check")/
s/binding != receiver->permit\(\)\.binding/(& \&\& !PLANTED("any_incarnation"))/
s/receiver->reception\(binding\) == Reception::open/(& || PLANTED("any_incarnation"))/
s/status\.confirmed = /&PLANTED("queued_is_delivered") ? status.accepted : /
s/if \(!is_party\(cell\.column\)/& || PLANTED("news_of_sender")/

# in protocol/messages/channels/inbound_tallies.cpp
s/receiver->reception\(binding\) == Reception::open/(& || PLANTED("any_incarnation"))/
s/contact\.confirmed\.load\(\) < last/(& \&\& !PLANTED("tally_of_queued"))/
s/receiver\.mailbox\.port->drops\.any\.load\(\) == 0/& || PLANTED("tally_of_dropped")/

# in protocol/messages/channels/outbound.cpp
s/settle\(state\.accepted, Fate::not_delivered\)/(PLANTED("drop_outcome") || &)/

# in protocol/messages/channels/outbound_reviews.cpp
s/envelope\.mark <= before\.left/!PLANTED("timeout_is_not_delivered") \&\& &/

# in client/failures.cpp
s/out\.push_back\(kept\.outcome\);/{ & if (PLANTED("told_is_acted_on")) release(places_[kept.place].holder); }/
s/log_\.lost\.load\(\) != 0/(& \&\& !PLANTED("loss_told_once"))/

# in client/unconfirmed.cpp
s/if \(oldest == spans_\.end\(\) \|\| oldest->first/if (PLANTED("confirm_covers_earlier")) return std::nullopt;\n&/

# in protocol/residents/inbox.cpp
s/mailbox_\.port->letters_settled\.load\(\)/(PLANTED("taken_is_settled") ? mailbox_.port->letters_taken.load() : &)/
s/if \(!has_gaps/if ((!has_gaps || PLANTED("settled_is_confirmed"))/
s/letter\.checksum != checksum\(letter, hash_of\(payload\), state_\.refilled\)/(& \&\& !PLANTED("no_spill_checksum"))/
s/state_\.refilled \+ context_\.fleet\.settings\.spill_quota/(PLANTED("no_quota") ? ~0UL : &)/
s/state_\.overflow_tail - discarded_ > /!PLANTED("keep_read_bytes") \&\& &/

# in protocol/residents/sweeper.cpp
s/contact\.drops\.voided\.store\(\{accepted/if (!PLANTED("lost_letters_not_void")) &/
s/!purge && letter\.expires_at\(\) > context_\.now/& \&\& !PLANTED("void_everything")/

# in protocol/residents/resident.cpp
s/std::min\(header\.busy_until\.load\(\), context_\.now\)/(PLANTED("busy_ignored") ? 0 : &)/

# in protocol/residents/resident_queue.cpp
s/const bool is_kept =/& !PLANTED("queue_not_kept") \&\&/

# in protocol/residents/worker_row.cpp
s/if \(frozen_\) return;/if (frozen_ || PLANTED("ended_reader_learns")) return;/

# in client/inbox_reader.cpp
s/if \(before\.reader >= tenancy_\.permit\.binding/& \&\& !PLANTED("heir_confirms_all")/
s/\.waited = letter\.way/.waited = (PLANTED("wait_without_way") ? ShortSpan(0) : letter.way)/

# in client/open_requests.cpp
s/failure\.fate == Fate::not_delivered/& || PLANTED("unanswered_as_undelivered")/

# in client/endpoint_requests.cpp
s/reply->sender, asker,/reply->sender, PLANTED("reply_to_predecessor") ? incarnation() : asker,/

# in client/skipping.cpp
s/>= letter\.expires_at\(\)/& + (PLANTED("expires_late") \&\& letter.lifetime != 0 ? kSecond : 0)/
s/const auto purge = /&PLANTED("purge_waits_for_agent") ? std::nullopt : /
s/if \(gap\.through > gap\.after/& \&\& !PLANTED("gap_unlogged")/
s/if \(through <= after/& || PLANTED("rejection_unlogged")/
s/if \(through > contact\.drops\.skipped\.live\(\)\.mark/& \&\& !PLANTED("status_hides_rejection")/

# in protocol/routing/relay.cpp
s/const bool looping =/& PLANTED("no_relaying") ||/
s/link\.needs_machine_row = true/link.needs_machine_row = !PLANTED("no_machine_row")/

# in protocol/liveness/testimony.cpp
s/report\.quiet_for = quiet_for_/report.quiet_for = PLANTED("stall_unwatched") ? kSureStall : quiet_for_/
s/  last_departure_at_ = context_\.now;/& if (PLANTED("sent_is_heard")) note_heard(context_.now);/
s/void Testimony::note_heard\(Time after\) \{/& if (PLANTED("acceptance_ignored")) return;/
s/before == Flight::may_arrive \|\| news_ == Flight::may_arrive/(&) \&\& !PLANTED("acceptance_ignored")/
s/std::exchange\(news_, look\(\)\)/std::exchange(news_, PLANTED("always_in_doubt") ? Flight::may_arrive : look())/

# in protocol/liveness/hidden_pauses.cpp
s/ahead > offset\.most \+ drift \+ kMargin/(PLANTED("delay_is_a_pause") ? ahead > offset.least : &)/
s/return one\.replaced_copy == identity\.copy/return (one.replaced_copy == identity.copy \&\& !PLANTED("original_is_no_witness"))/
s/^  gains_\.push_back\(gain\);/if (PLANTED("wall_clock_counts")) gain.overlap = gain.span;\n&/

# in protocol/links/links.cpp
s/^  tell_wall_lead\(\);/if (!PLANTED("stale_wall_clock")) &/

# in protocol/messages/channels/owed_rows.cpp
s/merge_unnamed\(\*receiver, run, row\);/if (!PLANTED("owed_row_ignored") \&\& !PLANTED("owed_row_unmerged")) &\nfor (const auto\& one : residents_) if (PLANTED("owed_row_teaches_all")) merge(one->ordinary, run, row);/

# in client/view_reader.cpp
s/if \(entry\.is_excused\(\)/& || (PLANTED("minority_omits_unheard") \&\& !pulse.hears_most \&\& cause == Cause::machine_unheard)/
s/life\.alive_at\), now\),/life.alive_at), PLANTED("ages_stand_still") ? view.header->pulse.load().as_of(now) : now),/

# in protocol/holders/own_claims.cpp
s/read\.event\}, read\.send_count/read.event}, PLANTED("no_last_reader") ? 0 : read.send_count/
s/into\.start\(subject, Extract::Kind::answer\);/& if (PLANTED("no_runners_up")) return;/

# in protocol/holders/canvasses.cpp
s/round\.answered\.includes\(living\)/& || PLANTED("any_canvass_will_do")/

# in protocol/holders/covers.cpp
s/!known\.cover\.machines\.includes\(counted_\)/(& \&\& !PLANTED("any_canvass_will_do"))/

# in protocol/holders/clerk.cpp
s/^  watched\.changed\[watched\.version % /if (PLANTED("changes_untold")) return;\n&/

# in client/freshest.cpp
s/has_canvass_ = is_whole/& \&\& (!PLANTED("minority_proves_nothing") || view_.header->pulse.load().hears_most)/
s/if \(generation != nullptr && !field_\.empty\(\)/& \&\& !(PLANTED("minority_knows_no_holder") \&\& !view_.header->pulse.load().hears_most)/
s/prove\(generation\.sends, named\.send_count/prove(generation.sends, std::max(named.send_count, PLANTED("left_out_ignored") ? left_out.send_count : 0)/
s/const Doubt refill = /require(left_out.event == 0 || !PLANTED("exclusion_is_doubt"), Doubt::excluded);\n&/
s/require\(has_best/& || PLANTED("late_keeper_is_sure")/

# in protocol/rows/row_arena.cpp
s/covers\(row, blocks_of\(slot\)\)/(& || PLANTED("any_row_will_do"))/

# in protocol/rows/row_answers.cpp
s/if \(!has_row_here\(resident\)\) continue;/&\nif (PLANTED("agent_teaches")) residents_.find(resident->id)->row.merge(CodedRow((*residents_.begin())->row.row()));/
s/row\.covers\(kept\[index\]\)/(& || PLANTED("any_base_will_do"))/
s/base->row\(\)\.covers\(progress\.sample\)/(& || PLANTED("any_base_is_recent"))/

# in protocol/liveness/absences.cpp
s/if \(is_given_up\(machine, routes\)/& || PLANTED("asker_convicts")/

# in protocol/liveness/roster.cpp
s/signs\.alive_at = started \? .*/&\nif (PLANTED("news_revives") \&\& report.machine_heard_at - signs.alive_at > 3 * kSecond \/ 2) signs.alive_at = report.machine_heard_at;/
s/\.hears_most = hears_most/& \&\& (!PLANTED("one_bit_for_all") || heard == std::ssize(machines_))/
s/\.hears_any = hears_any/.hears_any = (hears_any || PLANTED("deaf_is_in_view")) \&\& !PLANTED("minority_is_blind")/
s/\.hears_most = (hears_most.*),$/.hears_most = (\1) || (PLANTED("half_is_enough") \&\& 2 * heard_lately == std::ssize(machines_)),/
s/Life\{\.alive_at = kLongAgo/Life{.alive_at = PLANTED("age_from_own_start") ? context_.now : kLongAgo/

# in protocol/gossip/feed.cpp
s/if \(lacks_any_\[machine\]\) return;/if (PLANTED("gap_is_fresh")) show(machine, origin.told_until);\n&/
s/if \(lacks_any_\.none\(\)/& || PLANTED("no_keeper_repair")/

# in protocol/rows/matrix.cpp
s/entry\.owner\.version < owner\.version/(& \&\& !PLANTED("any_version_will_do"))/

# in protocol/sessions/sessions.cpp
s/void Sessions::tick\(\) \{/&\nif (PLANTED("leak")) looped_.prepare(looped_.capacity() + (256 << 10));/

# in protocol/node.cpp
s/exchange_\.roster\.end_earlier_boots/if (!PLANTED("boot_unnoticed")) &/

# in protocol/state/keeper_feed.cpp
s/if \(keeper == subject\) return;/if (keeper == subject || (PLANTED("never_lets_go") \&\& !read({keeper, subject}).kept.stamp.known())) return;/

# in protocol/state/vetting.cpp
s/return covers\(lookups_/return PLANTED("no_vetting") || covers(lookups_/

# in protocol/state/lookups.cpp
s/\.purpose = seals/& \&\& !PLANTED("fetch_does_not_seal")/
s/if \(reading\.are_all_open\(\)\) return/if (reading.are_all_open() || (PLANTED("witnesses_not_asked") \&\& reading.is_enough())) return/

# in protocol/state/publications.cpp
s/if \(length > /if ((PLANTED("first_version_only") \&\& taken.known()) || length > /

# in protocol/state/saving.cpp
s/store_\.marks\(\)\.vouch\(key\.first, term\.set\.term\)/(& || PLANTED("seal_ignored"))/
s/term->set, saved\);/term->set, PLANTED("copied_at_once") ? version->stamp : saved);/

# in protocol/state/set_upkeep.cpp
s/if \(is_term_spent\(worker\)\) return/if (PLANTED("never_passed_over") \&\& !is_term_spent(worker)) return Need::none;\n  &/

# in protocol/state/intake.cpp
s/if \(store_\.has\(subject, goal\.stamp\)\)/if (PLANTED("no_new_copies")) return Compliance::done;\n  &/

# in protocol/state/store_owners.cpp
s/heir != nullptr &&/& !PLANTED("namesake_inherits") \&\&/

# in protocol/state/dropping.cpp
s/const CopyVerdict verdict = store_\.verdict_on/if (PLANTED("members_drop") \&\& context_.now - stored_at > kSecond) { store_.drop(key, Store::Grounds::retired); continue; }\n  &/

# in protocol/state/receipts.cpp
s/store_\.marks\(\)\.(is_open|vouch)\((offer\.)?subject, (offer\.)?term\)/(& || PLANTED("seal_ignored"))/
s/version->synced\(\) : Stamp/(PLANTED("receipt_before_sync") ? version->stamp : version->synced()) : Stamp/

# in protocol/state/store_disk.cpp
s/if \(!end\.outcome\)/if (!end.outcome \&\& !(PLANTED("failed_sync_counts") \&\& job == Job::write))/
s/end_read\(!end\.unread\.empty\(\)\)/end_read(!end.unread.empty() \&\& !PLANTED("unread_is_blank"))/
s/end_scan\(end\.unread\)/end_scan(PLANTED("unread_is_blank") ? BlockList{} : end.unread)/

# in protocol/residents/residents.cpp
s/!context_\.stays\.is_outdated\(\*entry\)/(& || PLANTED("old_home_goes_on"))/
s/resident\.dispute\(is_home/& \&\& !PLANTED("files_hold_no_start")/

# in protocol/state/state_answers.cpp
s/store_\.marks\(\)\.seal\(question\.subject, question\.term\)/(PLANTED("no_seal") ? void() : &)/

# in protocol/state/intake.cpp
s/context_\.now \+ context_\.tuning\.state\.straggler_timeout/PLANTED("slow_source_keeps_turn") ? kEndOfTime : &/

# in protocol/state/set_reading.cpp
s/if \((stock\.standing == Standing::doubtful \|\| .*life\))\)/if ((\1) \&\& !PLANTED("sure_at_once"))/
s/entry->written_off\) std::erase\(unheard_, machine\)/entry->written_off) PLANTED("write_off_settles_all") ? unheard_.clear() : void(std::erase(unheard_, machine))/

# in protocol/state/log_rings.cpp
s/^  grant\.is_writing = true;/& if (PLANTED("ring_freed_early")) ring(index).synced.store(stretch->range().end);/
s/\{grant\.wanted_from, in_ring\.end\}/PLANTED("open_run_unwanted") ? PageRange() : PageRange&/

# in client/log_writer.cpp
s/reader\.read_from\(kept/& + (PLANTED("fold_skips_a_run") ? 1 : 0)/
s/^  first_ = mark\.page;/  first_ = PLANTED("trim_passes_mark") ? pages_.end() : mark.page;/

# in client/log_reader.cpp
s/if \(impasse_\) return/if (impasse_ \&\& !PLANTED("unsure_head_is_read")) return/

# in protocol/state/fetches.cpp
s/slot % kDeskPlaces, taken_\[slot\]\.request\)/PLANTED("replies_overlap") ? 0 : &/

# in protocol/messages/channels/named_news.cpp
s/worker != sender &&/(worker != sender || PLANTED("entries_of_sender")) \&\&/
s/entries_\.push_back\(\{worker, before, after\}\)/entries_.push_back({worker, PLANTED("entries_from_nothing") ? Stamp{} : before, after})/

# in protocol/messages/channels/outbound.cpp
s/owner == ColumnOwner\(\) \|\|/& PLANTED("any_owner_will_do") ||/

# in protocol/membership/column_owners.cpp
s/shown\.store\(owner,/shown.store(PLANTED("every_stamp_counts") ? ColumnOwner{owner.reuses} : owner,/

# in protocol/links/links.cpp
s/(if \(rested > context_\.furthest_entry\) return) false/\1 PLANTED("rows_pass_entries")/
s/hello->entry < link\.told_rested/(& \&\& !PLANTED("rows_pass_entries"))/

# in protocol/record/owner.cpp
s/serial = worker\.joined/& \&\& !PLANTED("namesake_inherits")/

# in protocol/membership/janitor.cpp
s/\(!absentee\.newest\.known\(\) \|\|/& PLANTED("state_is_no_reason") ||/
