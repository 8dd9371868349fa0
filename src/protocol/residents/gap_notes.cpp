// The part of `GapArchive` that hands it from an agent that stops to the next.
#include <xxhash.h>

#include <set>

#include "protocol/residents/gap_archive.hpp"

namespace hearsay {

void GapArchive::leave_notes() {
  if (channels_.empty() && taken_ == 0) return;
  Buffer out;
  out.fixed(std::uint64_t{0});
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
  const Bytes body = out.bytes().subspan(sizeof(std::uint64_t));
  out.patch(0, std::uint64_t{XXH3_64bits(body.data(), body.size())});
  if (out.size() > mailbox_.gap_notes.size() ||
      !context_.host.allocate(mailbox_.gap_notes.first(out.size()))) {
    return context_.warn(
        "there is no room for what is known of dropped messages: senders that are "
        "far behind with their outcomes will get `unknown`");
  }
  copy_bytes(out.bytes(), mailbox_.gap_notes.data());
  mailbox_.header->gap_note_bytes.store(static_cast<std::uint32_t>(out.size()));
}

// The worker can write there too.
bool GapArchive::read_notes(Reader in) {
  const auto sum = in.fixed<std::uint64_t>();
  if (!in.ok() || sum != XXH3_64bits(in.rest().data(), in.rest().size())) return false;
  taken_ = in.varint();
  const std::uint64_t places = in.below(kGapNotesBytes);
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
  file_end_ = places * kPageBytes;
  for (std::uint64_t offset = 0; offset < file_end_; offset += kPageBytes) {
    if (!used.contains(offset)) free_places_.push_back(offset);
  }
  return true;
}

// They are true only until this agent changes the archive, so it takes them once.
bool GapArchive::take_notes() {
  const std::size_t size = mailbox_.header->gap_note_bytes.exchange(0);
  if (size == 0 || size > mailbox_.gap_notes.size()) return false;
  const std::span<std::byte> notes = mailbox_.gap_notes.first(size);
  const bool is_taken = context_.host.allocate(notes) && read_notes(Reader(notes));
  context_.host.release(mailbox_.gap_notes);
  return is_taken;
}

}  // namespace hearsay
