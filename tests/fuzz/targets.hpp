// Each target feeds arbitrary bytes to one decoder. It throws `sim::Violation` if the code under
// test misbehaves in a way that does not crash it.
#pragma once

#include "base/bytes.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::fuzz {

// The input edits what one of three live agents writes to its links.
void links(Bytes input);
// The same, between a machine that has no era and those that it listens to.
void listeners(Bytes input);
// The same, with requests and exact questions, while a worker moves and an agent restarts.
void changes(Bytes input);
// The input edits what a machine that joins says, and is answered.
void enrolment(Bytes input);
// The input is a stream of differences.
void differences(Bytes input);
// The input says what a worker scribbles on its mailbox, and when its agent restarts.
void mailbox(Bytes input);
// The input is the incarnation record that an agent starts from.
void record(Bytes input);
// The input edits the file of published state that an agent starts from.
void copies(Bytes input);
// The input edits a log's head, alone and in a block of that file.
void log_head(Bytes input);
// The input chooses a log's records, and edits its pages on their way to a reader.
void log_pages(Bytes input);
// The input says what a worker scribbles on the rings and desks of logs, and when its agent
// restarts.
void log_room(Bytes input);
// The input edits the records by which agents pull pages and survey their waits.
void pulls(Bytes input);
// The input edits the fleet record's entries, snapshots, words or file.
void fleet_record(Bytes input);
// The input edits a queue that has spilled to disk.
void spill(Bytes input);
// The input says what a holder of the key seals in TLS records, and how they are harmed and cut up.
void tls_records(Bytes input);
// The input harms and cuts up the flights of a TLS handshake, and the records after it.
void tls_handshake(Bytes input);

// Changes the bytes at a place and in a way that `script` chooses, and keeps their number.
void scribble(std::span<std::byte> bytes, Reader& script);

}  // namespace hearsay::fuzz
