// The part of `GapArchive` that lets the next agent carry on with it.
//
// Old notes are never false. A gap stays a gap, what has been forgotten since is marked in its
// contact, and a page whose place was used again fails its checksum.
#include <xxhash.h>

#include <bit>
#include <set>

#include "protocol/residents/gap_archive.hpp"

namespace hearsay {
namespace {

// The reader waits this long for notes that have to go to the disk, and then goes on without them.
constexpr Time kLongestWaitForNotes = 200 * kMillisecond;
constexpr Time kNoteAgainAfter = 500 * kMillisecond;
constexpr std::size_t kNotesHeadBytes = sizeof(std::uint64_t) + sizeof(std::uint32_t);

}  // namespace

std::span<std::byte> GapArchive::in_mailbox(Extent extent) const {
  return mailbox_.gap_notes.subspan(extent.first * kPageBytes, extent.count * kPageBytes);
}

// The worker can write there too.
void GapArchive::take_over() {
  const auto shown = std::bit_cast<Extent>(mailbox_.header->gap_notes_at.load());
  const bool is_sound = shown.count != 0 && shown.count <= kMostNotePages &&
                        (shown.is_on_disk || shown.first == 0 || shown.first == kMostNotePages);
  if (is_sound) notes_ = shown;
  const bool is_here = is_sound && !shown.is_on_disk;
  // The last agent may have died with both halves allocated.
  for (const std::uint32_t first : {0U, kMostNotePages}) {
    if (!is_here || first != shown.first)
      context_.host.release(in_mailbox({first, kMostNotePages}));
  }
  is_loading_ = notes_.is_on_disk;
  if (is_loading_) return;
  resume_from(is_here && context_.host.allocate(in_mailbox(notes_)) ? in_mailbox(notes_) : Bytes());
}

void GapArchive::load_notes() {
  if (uses_disk() || context_.now < read_again_at_) return;
  notes_transfer_ = {notes_, 0};
  moving_.resize(notes_.count * kPageBytes);
  context_.host.spill_read(stream_, std::uint64_t{notes_.first} * kPageBytes, moving_);
}

void GapArchive::resume_from(Bytes notes) {
  if (!read_notes(Reader(notes))) {
    adopt_notes({}, 0);
    free_places_.clear();
    context_.host.spill_discard(stream_, 0, true);
  }
  noted_ = taken_;
  noted_memory_ = memory_;
  take_logged();
  if (mailbox_.header->drops.log.written.load() - noted_ < mailbox_.gaps.size()) return;
  // Read after the ring, since the worker raises these before it overwrites an entry.
  for (std::size_t sender = 0; sender < context_.columns; ++sender) {
    if (mailbox_.slot(sender) != 0)
      forget_through(static_cast<WorkerId>(sender), mailbox_.contact(sender).drops.unlogged.load());
  }
}

bool GapArchive::read_notes(Reader whole) {
  const auto sum = whole.fixed<std::uint64_t>();
  const Bytes body = whole.take(whole.fixed<std::uint32_t>());
  if (!whole.ok() || sum != XXH3_64bits(body.data(), body.size())) return false;
  Reader in(body);
  taken_ = in.varint();
  std::uint64_t places = in.below(kGapNotesBytes);
  std::set<std::uint64_t> used;
  while (!in.empty()) {
    const auto sender = in.fixed<WorkerId>();
    Page page{.base = in.fixed<Mark>(), .last = in.fixed<Mark>(), .tail = {}};
    page.offset = in.varint() * kPageBytes;
    page.stored = in.below<std::uint32_t>(kPageBytes + 1);
    page.checksum = in.fixed<std::uint32_t>();
    const Bytes tail = in.sized();
    if (!in.ok() || sender >= context_.columns || mailbox_.slot(sender) == 0) continue;
    if (page.stored != 0) used.insert(page.offset);
    set_tail(channels_[sender].emplace_back(std::move(page)), {tail.begin(), tail.end()});
  }
  for (std::uint64_t index = 0; notes_.is_on_disk && index < notes_.count; ++index) {
    used.insert((notes_.first + index) * kPageBytes);
    places = std::max(places, notes_.first + index + 1);
  }
  file_end_ = places * kPageBytes;
  for (std::uint64_t offset = 0; offset < file_end_; offset += kPageBytes) {
    if (!used.contains(offset)) free_places_.push_back(offset);
  }
  return true;
}

Buffer GapArchive::make_notes() const {
  Buffer out;
  out.fixed(std::uint64_t{0});
  out.fixed(std::uint32_t{0});
  out.varint(taken_);
  out.varint(file_end_ / kPageBytes);
  for (const auto& [sender, pages] : channels_) {
    for (const Page& page : pages) {
      out.fixed(sender);
      out.fixed(page.base);
      out.fixed(page.last);
      out.varint(page.offset / kPageBytes);
      out.varint(page.stored);
      out.fixed(page.checksum);
      out.sized(page.tail);
    }
  }
  const Bytes body = out.bytes().subspan(kNotesHeadBytes);
  out.patch(0, std::uint64_t{XXH3_64bits(body.data(), body.size())});
  out.patch(sizeof(std::uint64_t), static_cast<std::uint32_t>(body.size()));
  const std::size_t padding = (kPageBytes - out.size() % kPageBytes) % kPageBytes;
  std::memset(out.prepare(padding), 0, padding);
  out.commit(padding);
  return out;
}

void GapArchive::free_extent(Extent extent) {
  if (extent.count != 0 && !extent.is_on_disk)
    context_.host.release(in_mailbox({extent.first, kMostNotePages}));
  for (std::uint64_t index = 0; extent.is_on_disk && index < extent.count; ++index)
    free_places_.push_back((extent.first + index) * kPageBytes);
}

// One store makes them the notes, so there are whole ones wherever the agent dies.
void GapArchive::adopt_notes(Extent extent, std::uint64_t taken) {
  if (extent.count != 0 || notes_.count != 0)
    mailbox_.header->gap_notes_at.store(std::bit_cast<std::uint32_t>(extent));
  free_extent(std::exchange(notes_, extent));
  noted_ = taken;
  noted_memory_ = memory_;
  has_freed_place_ = false;
  notes_due_at_ = kEndOfTime;
}

bool GapArchive::note_in_mailbox(Bytes notes) {
  if (notes.size() > kMostNotePages * kPageBytes) return false;
  const bool is_first_used = notes_.count != 0 && !notes_.is_on_disk && notes_.first == 0;
  const Extent extent{is_first_used ? kMostNotePages : 0,
                      static_cast<std::uint32_t>(notes.size() / kPageBytes)};
  lacks_run_folder_ = !context_.host.allocate(in_mailbox(extent));
  if (lacks_run_folder_) return false;
  copy_bytes(notes, in_mailbox(extent).data());
  adopt_notes(extent, taken_);
  return true;
}

// They take the first free places that lie together, or else new ones.
void GapArchive::note_on_disk(Bytes notes) {
  const std::size_t count = notes.size() / kPageBytes;
  std::ranges::sort(free_places_);
  const auto run = std::ranges::find_if(free_places_, [&](const std::uint64_t& place) {
    const std::size_t last = &place - free_places_.data() + count - 1;
    return last < free_places_.size() && free_places_[last] + kPageBytes == place + notes.size();
  });
  const std::uint64_t offset = run != free_places_.end() ? *run : file_end_;
  if (run != free_places_.end()) free_places_.erase(run, run + static_cast<std::ptrdiff_t>(count));
  file_end_ = std::max(file_end_, offset + notes.size());
  notes_transfer_ = {
      {static_cast<std::uint32_t>(offset / kPageBytes), static_cast<std::uint32_t>(count), 1},
      taken_};
  moving_.assign(notes.begin(), notes.end());
  context_.host.spill_write(stream_, offset, moving_);
}

void GapArchive::put_off_notes() {
  note_again_at_ = context_.now + kNoteAgainAfter;
  context_.warn(
      "neither the run folder nor the disk has room for what is known of dropped messages: if "
      "this agent ends, senders that are far behind with their outcomes will get `unknown`");
}

void GapArchive::on_notes_done(SpillEnd end) {
  const auto [extent, taken] = *std::exchange(notes_transfer_, std::nullopt);
  const std::vector<std::byte> notes = std::exchange(moving_, {});
  if (!is_loading_) {
    if (end == SpillEnd::done) return adopt_notes(extent, taken);
    free_extent(extent);
    return put_off_notes();
  }
  if (end == SpillEnd::put_off) {
    read_again_at_ = context_.now + kReadAgainAfter;
    return;
  }
  is_loading_ = false;
  resume_from(end == SpillEnd::done ? Bytes(notes) : Bytes());
  for (const auto& [sender, pages] : channels_) loaded_.push_back(sender);
}

// They are made when half of the ring is used, so that the reader need not wait for them.
void GapArchive::keep_notes() {
  if (notes_transfer_) return;
  if (channels_.empty()) return adopt_notes({}, taken_);
  const bool is_outdated =
      notes_.count != 0 && (has_freed_place_ || 2 * memory_ + kPageBytes < noted_memory_);
  if (!is_outdated && taken_ - noted_ < mailbox_.gaps.size() / 2) return;
  notes_due_at_ = std::min(notes_due_at_, context_.now);
  if (context_.now < note_again_at_ || (lacks_run_folder_ && transfer_)) return;
  const Buffer notes = make_notes();
  if (notes.size() > kMostNotePages * kPageBytes) return put_off_notes();
  if (!note_in_mailbox(notes.bytes()) && !transfer_) note_on_disk(notes.bytes());
}

std::uint64_t GapArchive::entries_to_release() const {
  return notes_due_at_ <= context_.now - kLongestWaitForNotes ? taken_ : noted_;
}

void GapArchive::leave_notes() {
  if (notes_due_at_ != kEndOfTime) note_in_mailbox(make_notes().bytes());
}

}  // namespace hearsay
