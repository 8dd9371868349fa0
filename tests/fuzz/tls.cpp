// The record layer and the handshake, which read bytes from anyone who can reach an agent's port.
#include "agent/tls.hpp"

#include "fuzz/targets.hpp"

namespace hearsay::fuzz {
namespace {

using agent::kTlsRecordBytes;
using Stream = std::vector<std::byte>;

constexpr std::byte kData{23};
const Stream kKeyUpdate{std::byte{24}, {}, {}, std::byte{1}, {}, std::byte{22}};

void append(Stream& to, Bytes bytes) { to.insert(to.end(), bytes.begin(), bytes.end()); }

// Mostly tiny or at the edge of a record.
std::size_t some_length(Reader& script) {
  const std::size_t choice = script.byte();
  if (choice < 160) return choice % 40;
  if (choice < 208) return kTlsRecordBytes + choice % 8 - 5;
  return script.fixed<std::uint16_t>() % (2 * kTlsRecordBytes);
}

// Hands `wire` to `read` in pieces, with no more room than the header asks for, and says whether
// all were taken.
template <class Read>
bool feed(Bytes wire, Reader& script, Stream& got, Read read) {
  while (!wire.empty()) {
    const Bytes piece =
        script.empty() ? wire : wire.first(std::min(wire.size(), 1 + some_length(script)));
    wire = wire.subspan(piece.size());
    Stream plain(piece.size() + 2 * kTlsRecordBytes);
    const Result<Bytes> taken = read(Stream(piece.begin(), piece.end()), plain);
    if (!taken) return false;
    append(got, *taken);
  }
  return true;
}

// Nothing may come that was not sent, and all must come if nothing was wrong.
void judge(const Stream& got, const Stream& sent, bool must_be_whole) {
  if (got.size() > sent.size() || !std::equal(got.begin(), got.end(), sent.begin()))
    sim::violate("garbled", "a reader returned bytes that were not sent");
  if (must_be_whole && got.size() != sent.size())
    sim::violate("no progress", "{} of {} bytes came", got.size(), sent.size());
}

// What a record encrypts: content, its type and padding.
Stream some_inner_text(Reader& script) {
  const std::uint8_t kind = script.byte();
  Stream text = kind % 8 == 0 ? kKeyUpdate : Stream(some_length(script), std::byte{kind});
  if (kind % 8 != 0) text.push_back(kind < 240 ? kData : std::byte{script.byte()});
  if (kind % 3 == 0) text.resize(text.size() + some_length(script));
  if (kind % 32 == 7) scribble(text, script);
  return text;
}

}  // namespace

void tls_records(Bytes input) {
  Reader script(input);
  agent::TrafficKey key({});
  Stream wire;
  Stream sent;
  bool is_legal = true;
  for (int count = 1 + script.byte() % 8; count > 0 && is_legal; --count) {
    Stream text = some_inner_text(script);
    const std::size_t length = text.size() + agent::Cipher::kTagBytes;
    Stream record{kData, std::byte{3}, std::byte{3}, std::byte(length >> 8), std::byte(length)};
    append(record, text);
    record.resize(record.size() + agent::Cipher::kTagBytes);
    if (!key.seal(record)) sim::violate("no progress", "a record could not be sealed");
    append(wire, record);

    is_legal = text.size() <= kTlsRecordBytes + 1;
    while (!text.empty() && text.back() == std::byte{}) text.pop_back();
    if (text == kKeyUpdate) {
      key.update();
    } else if (is_legal && !text.empty() && text.back() == kData) {
      append(sent, Bytes(text).first(text.size() - 1));
    } else {
      is_legal = false;
    }
  }
  const Stream intact = wire;
  if (script.byte() % 4 == 1) scribble(wire, script);

  agent::RecordReader reader({});
  Stream got;
  const bool taken = feed(wire, script, got, [&](Bytes piece, Stream& plain) {
    if (piece.size() % 2 == 0) reader.trim();
    return reader.read(piece, plain);
  });
  if (wire == intact && taken != is_legal)
    sim::violate("garbled", "a {} stream was not told apart", is_legal ? "legal" : "wrong");
  judge(got, sent, wire == intact && is_legal);
}

void tls_handshake(Bytes input) {
  static const Key kKey{1};
  static const auto kContext = agent::TlsContext::make({&kKey, 1}).value();
  struct End {
    Stream output;
    std::unique_ptr<agent::TlsStream> stream;
    Stream sent;
    Stream got;
  };
  Reader script(input);
  std::array<End, 2> ends;
  for (const auto role : {agent::TlsStream::Role::dialler, agent::TlsStream::Role::acceptor}) {
    End& end = ends.at(static_cast<std::size_t>(role));
    end.stream = agent::TlsStream::make(kContext, role, end.output);
    end.stream->pad_handshake(some_length(script) % 9000);
  }
  bool is_alive = ends[0].stream->receive({}, {}).has_value();
  bool is_intact = true;
  for (std::size_t flight = 0; flight < 6 && is_alive; ++flight) {
    End& from = ends.at(flight % 2);
    End& to = ends.at(1 - flight % 2);
    if (from.stream->established()) {
      const Stream text(1 + some_length(script), std::byte{script.byte()});
      from.stream->write(text);
      append(from.sent, text);
      if (!from.stream->finish()) sim::violate("no progress", "a record could not be sealed");
    }
    Stream wire = std::exchange(from.output, {});
    if (const std::uint8_t harm = script.byte(); harm >= 208 && !wire.empty()) {
      is_intact = false;
      scribble(wire, script);
      if (harm % 4 == 0) wire.resize(script.varint() % (2 * wire.size()));
    }
    is_alive = feed(wire, script, to.got,
                    [&](Bytes piece, Stream& plain) { return to.stream->receive(piece, plain); });
  }
  if (is_intact && (!is_alive || ends[0].got.empty() || ends[1].got.empty()))
    sim::violate("no progress", "an unharmed handshake failed");
  judge(ends[0].got, ends[1].sent, is_intact);
  judge(ends[1].got, ends[0].sent, is_intact);
}

}  // namespace hearsay::fuzz
