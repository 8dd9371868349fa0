#include "protocol/residents/gap_archive.hpp"

#include <boost/crc.hpp>

#include "base/assert.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kLargestGapBytes = 2 * (1 + sizeof(Mark));
// Of their memory, this much is left to the senders that are not far behind.
constexpr std::size_t kSharedMemory = 32 << 10;
// A channel's or a page's nodes on the heap, and its entry in the notes.
constexpr std::size_t kIndexBytes = 160;
// Each page also takes heap, and room in the notes.
constexpr std::uint64_t kMostStored = 4 << 20;
constexpr Time kTimeToLearn = 3 * kSecond;
constexpr Time kWriteAgainAfter = 500 * kMillisecond;
// A page that was read stays in memory this long for its sender's next question.
constexpr Time kKeptFor = 4 * kSecond;
// Such pages may take this much. Their senders may be gone, and other reads wait behind them.
constexpr std::size_t kMostAwaited = 64 << 10;

void put_step(Buffer& out, Mark from, Mark to) {
  const std::uint64_t step = to.number - from.number;
  const bool is_near = to.incarnation == from.incarnation && step >> 32 == 0;
  out.varint(is_near ? step + 1 : 0);
  if (!is_near) out.fixed(to);
}

Mark take_step(Reader& in, Mark from) {
  const std::uint64_t step = in.varint();
  return step != 0 ? Mark{from.incarnation, from.number + step - 1} : in.fixed<Mark>();
}

// A page is written in pieces, so its sum must be one that can be carried on.
std::uint32_t sum_on(std::uint32_t sum, Bytes bytes) {
  boost::crc_optimal<32, 0x04c11db7> crc(sum);
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

}  // namespace

GapArchive::GapArchive(Context& context, const Mailbox& mailbox, Inbox& inbox, WorkerId worker)
    : context_(context), mailbox_(mailbox), inbox_(inbox), stream_(worker | kArchiveStream) {
  if (mailbox.header->drops.log.written.load() != 0) take_over();
}

void GapArchive::forget_through(WorkerId sender, Mark mark) {
  const auto forgotten = mailbox_.contact(sender).drops.forgotten;
  if (mark > forgotten.live()) forgotten.store(mark);
}

void GapArchive::take_logged() {
  const std::uint64_t end = mailbox_.header->drops.log.written.load(std::memory_order_acquire);
  read_log(std::exchange(taken_, end), std::nullopt);
}

// Adds the entries from there to `taken_`, of one sender or of all. Only those that have been taken
// before can be found being overwritten.
void GapArchive::read_log(std::uint64_t from, std::optional<WorkerId> sender) {
  const GapLog& log = mailbox_.header->drops.log;
  const std::size_t places = mailbox_.gaps.size();
  for (std::uint64_t back = std::min(taken_ - from, places - 1); back != 0; --back) {
    const Gap gap = mailbox_.gaps[(taken_ - back) % places];
    std::atomic_thread_fence(std::memory_order_acquire);
    if (log.written.load() - (taken_ - back) < places && gap.sender == sender.value_or(gap.sender))
      add(gap);
  }
}

void GapArchive::add(const Gap& gap) {
  if (gap.sender >= context_.columns || mailbox_.slot(gap.sender) == 0) return;
  Pages& pages = channels_[gap.sender];
  // A worker that died just after logging a gap leaves its successor to log it again.
  if (!pages.empty() && gap.through <= pages.back().last) return;
  if (pages.empty() || pages.back().size() + kLargestGapBytes > kPageBytes)
    pages.push_back({.base = gap.after, .last = gap.after, .tail = {}});
  Page& page = pages.back();
  coded_.clear();
  put_step(coded_, page.last, gap.after);
  put_step(coded_, gap.after, gap.through);
  page.tail.insert(page.tail.end(), coded_.bytes().begin(), coded_.bytes().end());
  page.last = gap.through;
  memory_ += coded_.size();
  if (is_out_of_room() && (pages.size() > 1 || (stays_full() && is_far_behind(pages))))
    to_purge_.insert(gap.sender);
}

bool GapArchive::is_out_of_room() const {
  return failed_writes_ > 1 && memory_ > kMostMemory - kSharedMemory;
}

// A sender that keeps up can have a page of gaps too, but learns of them while the reader waits.
bool GapArchive::stays_full() const {
  return failed_writes_ > 1 && full_since_ <= context_.now - kTimeToLearn;
}

bool GapArchive::is_far_behind(const Pages& pages) const {
  return pages.size() > 1 ||
         (!pages.empty() && pages.front().size() * channels_.size() > kSharedMemory);
}

// The last resort on a full disk: the rest of each such channel is then one gap. To stop the reader
// instead would hold up all others, and perhaps for good, since their unread letters may be what
// fills the disk. Only a few purges run at once. Returns whether any such letter is left.
bool GapArchive::purge_those_far_behind() {
  std::erase_if(to_purge_, [&](WorkerId sender) {
    return !is_out_of_room() || inbox_.unread_from(sender) == 0;
  });
  Drops& drops = mailbox_.header->drops;
  for (const WorkerId sender : to_purge_) {
    if (!Purges::covering(drops.purges.load(), sender, 0))
      drops.purge(Purges::order(sender, context_.now));
  }
  return !to_purge_.empty();
}

bool GapArchive::is_crowded_by(WorkerId sender) const {
  const std::uint64_t stored = file_end_ - free_places_.size() * kPageBytes + memory_;
  const bool lacks_quota = stored >= std::min(context_.fleet.settings.spill_quota / 2, kMostStored);
  const bool lacks_memory = memory_ > kMostMemory / 2;
  const auto found = lacks_quota || lacks_memory ? channels_.find(sender) : channels_.end();
  // Until this queue has taken a message of the sender, that cannot ask about any gap.
  return found != channels_.end() &&
         (lacks_memory ? is_far_behind(found->second) : found->second.size() > 1) &&
         mailbox_.contact(sender).accepted.live().binding == inbox_.state().binding;
}

// A tail may have twice the room that it uses, and is in the notes as well.
std::size_t GapArchive::memory() const {
  const std::size_t notes_page = notes_.count != 0 ? kPageBytes : 0;
  return (2 * channels_.size() + file_end_ / kPageBytes) * kIndexBytes + 3 * memory_ + notes_page +
         moving_.capacity();
}

void GapArchive::forget_retired(const Contacts& contacts) {
  if (file_end_ == 0 || transfer_) return;
  for (auto next = channels_.begin(); next != channels_.end();) {
    const auto& [sender, pages] = *next++;
    if (!contacts.is_retired(sender) || std::ranges::none_of(pages, &Page::stored)) continue;
    forget_through(sender, pages.back().last);
    forget(sender);
  }
}

void GapArchive::set_tail(Page& page, std::vector<std::byte> tail) {
  memory_ += tail.size() - page.tail.size();
  page.tail = std::move(tail);
}

void GapArchive::free_place(Page& page) {
  if (std::exchange(page.stored, 0) != 0) {
    free_places_.push_back(page.offset);
    has_freed_place_ = true;
  }
  page.checksum = 0;
}

void GapArchive::erase_first(Pages& pages) {
  HEARSAY_ASSERT(!is_in_transfer(pages.front()));
  set_tail(pages.front(), {});
  free_place(pages.front());
  pages.pop_front();
}

void GapArchive::forget(WorkerId sender) {
  const auto found = channels_.find(sender);
  if (found == channels_.end()) return;
  while (!found->second.empty()) erase_first(found->second);
  channels_.erase(found);
}

GapArchive::Found GapArchive::after(WorkerId sender, Mark settled, std::size_t most) {
  if (is_loading_) return {.forgotten = {}, .gaps = {}, .is_all = false};
  take_logged();
  Found found{.forgotten = mailbox_.contact(sender).drops.forgotten.live(), .gaps = {}};
  const auto channel = channels_.find(sender);
  if (channel == channels_.end()) return found;
  Pages& pages = channel->second;
  settled = std::max(settled, found.forgotten);
  // A copy of the sender's machine may be further behind, and must not take these for delivered.
  while (!pages.empty() && pages.front().last <= settled && !is_in_transfer(pages.front())) {
    forget_through(sender, pages.front().last);
    erase_first(pages);
  }
  for (Page& page : pages) {
    if (page.last <= settled) continue;
    found.is_all = page.stored == 0 && found.gaps.size() < most;
    if (page.stored != 0) {
      page.wanted_until = kEndOfTime;
      any_wanted_ = true;
    }
    if (!found.is_all) break;
    page.wanted_until = 0;
    Reader in(page.tail);
    Bytes kept = page.tail;
    for (Mark last = page.base; !in.empty() && found.gaps.size() < most;) {
      const Mark after = take_step(in, last);
      last = take_step(in, after);
      if (last > settled) {
        found.gaps.push_back({after, last, sender});
      } else if (!is_in_transfer(page)) {
        page.base = last;
        kept = in.rest();
      }
    }
    found.is_all = in.empty();
    if (kept.size() != page.tail.size()) {
      forget_through(sender, page.base);
      set_tail(page, {kept.begin(), kept.end()});
    }
    if (!found.is_all) break;
  }
  if (pages.empty()) channels_.erase(channel);
  return found;
}

// Reads a page that was asked for, while those that wait for their senders leave room. Otherwise
// writes the longest tail, if the tails take too much.
void GapArchive::start_transfer() {
  const bool may_write = context_.now >= write_again_at_;
  const std::size_t limit = may_write ? context_.tuning.residents.gap_memory : kMostMemory;
  if (!any_wanted_ && (memory_ <= limit || !may_write)) return;
  std::optional<Transfer> read;
  std::optional<Transfer> write;
  std::size_t awaited = 0;
  for (auto& [sender, pages] : channels_) {
    for (auto page = pages.begin(); page != pages.end(); ++page) {
      if (page->wanted_until == kEndOfTime && !read) read = {sender, page, true};
      if (page->wanted_until > context_.now && page->stored == 0) {
        awaited += page->tail.size();
      } else if (may_write && page->tail.size() > (write ? write->page->tail.size() : 0)) {
        write = {sender, page, false};
      }
    }
  }
  any_wanted_ = read.has_value();
  if (read && context_.now >= read_again_at_ && awaited <= kMostAwaited &&
      (memory_ <= limit || !write)) {
    transfer_ = read;
    moving_.resize(read->page->stored);
    context_.host.spill_read(stream_, read->page->offset, moving_);
  } else if (write && memory_ > limit) {
    transfer_ = write;
    Page& page = *write->page;
    if (page.stored == 0) {
      if (free_places_.empty())
        free_places_.push_back(std::exchange(file_end_, file_end_ + kPageBytes));
      page.offset = free_places_.back();
      free_places_.pop_back();
    }
    moving_ = page.tail;
    context_.host.spill_write(stream_, page.offset + page.stored, moving_);
  }
}

void GapArchive::lose_through(WorkerId sender, Mark last) {
  forget_through(sender, last);
  Pages& pages = channels_.at(sender);
  while (!pages.empty() && pages.front().last <= last) erase_first(pages);
}

// A page that ends there is damaged, but the worker's ring may still have its later gaps.
void GapArchive::make_up_for(WorkerId sender, Mark last) {
  const auto unlogged = mailbox_.contact(sender).drops.unlogged;
  if (unlogged.load() >= last) return lose_through(sender, last);
  forget(sender);
  read_log(0, sender);
  forget_through(sender, unlogged.load());
  for (Page& page : channels_[sender]) page.wanted_until = context_.now + kKeptFor;
}

void GapArchive::on_disk_done(SpillEnd end) {
  if (notes_transfer_) return on_notes_done(end);
  const bool ok = end == SpillEnd::done;
  HEARSAY_ASSERT(transfer_);
  const auto [sender, page, is_read] = *std::exchange(transfer_, std::nullopt);
  if (!is_read && end != SpillEnd::put_off)
    failed_writes_ = ok ? 0 : std::min(failed_writes_ + 1, 2U);
  if (ok && !is_read) {
    page->checksum = sum_on(page->checksum, moving_);
    page->stored += static_cast<std::uint32_t>(moving_.size());
    const Bytes added = Bytes(page->tail).subspan(moving_.size());
    set_tail(*page, {added.begin(), added.end()});
    return;
  }
  if (!is_read) {
    ++context_.metrics.spill_failures;
    // A gap's letters took many times its room, and the reader is past them.
    inbox_.discard_read();
    const bool is_first = end == SpillEnd::failed && failed_writes_ == 1;
    write_again_at_ = is_first ? context_.now : context_.now + kWriteAgainAfter;
    if (page->stored == 0) free_places_.push_back(page->offset);
    return;
  }
  if (end == SpillEnd::put_off) {
    read_again_at_ = context_.now + kReadAgainAfter;
    return;
  }
  loaded_.push_back(sender);
  if (ok && sum_on(0, moving_) == page->checksum) {
    moving_.insert(moving_.end(), page->tail.begin(), page->tail.end());
    set_tail(*page, moving_);
    free_place(*page);
    page->wanted_until = context_.now + kKeptFor;
    return;
  }
  ++context_.metrics.spills_damaged;
  make_up_for(sender, page->last);
}

bool GapArchive::work(std::vector<WorkerId>& loaded) {
  if (is_loading_) {
    load_notes();
    return false;
  }
  take_logged();
  loaded.insert(loaded.end(), loaded_.begin(), loaded_.end());
  loaded_.clear();
  keep_notes();
  if (!uses_disk()) start_transfer();
  if (!uses_disk() && file_end_ != 0 && free_places_.size() * kPageBytes == file_end_) {
    context_.host.spill_discard(stream_, 0, true);
    file_end_ = 0;
    free_places_ = {};
  }
  inbox_.share_quota(file_end_);
  // While the purges, the disk or the senders catch up, the worker waits.
  full_since_ = memory_ > kMostMemory ? std::min(full_since_, context_.now) : kEndOfTime;
  const std::size_t most = kMostMemory + (stays_full() ? kSharedMemory : 0);
  const bool is_full = purge_those_far_behind() ||
                       (memory_ > most && (uses_disk() || context_.now < write_again_at_));
  std::atomic<std::uint64_t>& archived = mailbox_.header->drops.log.archived;
  const std::uint64_t released = entries_to_release();
  if (archived.load(std::memory_order_relaxed) >= released || is_full) return false;
  archived.store(released, std::memory_order_release);
  return true;
}

}  // namespace hearsay
