// One of each thing that the record encodes.
#pragma once

#include "protocol/record/encoding.hpp"

namespace hearsay::consensus {

// Every change in them is made.
inline std::vector<RecordEntry> sample_entries() {
  const MachineEntry alpha{0, 0, "alpha", "a:1", "0.0.0.0:1", "a:2", "z", true};
  const MachineEntry beta{1, 0, "beta", "b:1", "b:1"};
  MachineEntry gone = beta;
  gone.retired = gone.written_off = true;
  const WorkerEntry worker{.id = 300, .name = "w", .machine = 1};
  const WorkerEntry moved{.id = 300, .name = "w", .machine = 0, .moves = 2, .optional = true};
  const WorkerEntry joiner{.id = 301, .joined = true, .name = "j"};
  const WorkerEntry late{.name = "first", .moves = kFirstLateMoves};
  const std::vector<std::vector<RecordChange>> changes{
      {FoundFleet{0x11, {alpha}, {{.name = "first"}}, {0}, {0}}, AdmitLife{0, {5, 6, 7}, 0xd1}},
      {AddMachine{beta, true}, AddWorker{worker}, AdmitLife{1, {8, 9}, 0xd2},
       ChangeWitness{1, 1, true}},
      {EditWorker{2, moved}, ReplaceSet{300, 2, {{0, 1}, {1, 2}}, {{0, 1}}, 2}, NoChange(),
       AddWorker{joiner}, ReplaceSet{0, 1, {{0, 1}, {1, 2}}}, RereadSet{0, 3, 0}},
      {ReleaseWorker{300, 2, {1, 2}}, EditMachine{2, gone}, DeclareLevel{0, 8}, DeclareLevel{1, 8},
       RaiseLevel{8}, AskLevels(), EditWorker{1, late}, ExtendStay{0, kFirstLateMoves, 9},
       Sideline{1}, ReportDisk{{0, 1}, 0}, Settle{{0, 1}, {5}, true}, YieldSeat{{0, 1}},
       HandBackWorker{301, 3, 1}, ExpectAbsence{{0, 1}, true}}};
  std::vector<RecordEntry> entries;
  for (const std::vector<RecordChange>& batch : changes) {
    const std::uint64_t count = entries.size();
    entries.push_back({count + 1, 0x21 * count, 0x21 * (count + 1)});
    for (const RecordChange& change : batch) entries.back().proposals.push_back({0x7a, change});
  }
  return entries;
}

// It has a scattered set, a placed one and a hold.
inline FleetRecord sample_record() {
  FleetRecord record;
  const std::vector<RecordEntry> entries = sample_entries();
  for (const RecordEntry& entry : std::span(entries).first(3)) apply_entry(record, entry);
  return record;
}

// All but the first two are about the entry after that record.
inline std::vector<Word> sample_words(const FleetRecord& record) {
  const Voice voice{{5, 6, 7}, 0xd1};
  const RecordEntry next{record.entry + 1, record.mark, 0x99, sample_entries()[3].proposals};
  return {Query{0x44},
          Reply{0x44, record.lineage, record.entry, voice},
          Petition{record.lineage, record.entry, {1}, next.proposals},
          Bid{next.number, next.follows, {2, 0xb2}, encode(next)},
          Vote{{3, 0xb3}, false, true, voice, {2, 0xb2}, encode(next)},
          Outbid{{2, 0xb2}, {3, 0xb3}}};
}

inline std::vector<Tidings> sample_tidings(const FleetRecord& record) {
  const RecordEntry next{record.entry + 1, record.mark, 0x99, sample_entries()[3].proposals};
  FleetRecord after = record;
  apply_entry(after, next);
  const Blob snapshot = encode(after);
  return {position_of(after), Pull{1, record.entry, 20},
          Part{after.entry, snapshot.size(), 0, snapshot}, Entries{{{encode(next)}}},
          Drafted{{{0xd1}, {0xd2}}}};
}

}  // namespace hearsay::consensus
