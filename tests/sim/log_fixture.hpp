// Workers with logs, and fleets that keep them in tiny files.
#pragma once

#include "sim/changing_fixture.hpp"
#include "sim/world/log_rules.hpp"

namespace hearsay::sim {

struct Commit {
  Stamp stamp;
  LogHead head;
  std::vector<std::size_t> records;  // Their hashes.
};

// One incarnation's writer. It puts its pages straight into its machine's cache of the files,
// unsynced, where the gate looks first.
class LogAuthor {
 public:
  LogAuthor(WorkerProcess& process, Owner owner, RunId run, Commit resumed = {})
      : process_(process), owner_(owner), writer_(run), next_(std::move(resumed)) {
    next_.head.outlives_earlier = false;
  }

  void append(std::string_view record) {
    writer_.append(as_bytes(record), keep_);
    next_.records.push_back(std::hash<std::string_view>()(record));
  }
  // Of all that has been appended so far.
  void trim() {
    writer_.pad(keep_);
    first_ = writer_.end();
    next_ = {.head = {.outlives_earlier = true}};
  }
  Commit commit() {
    writer_.pad(keep_);
    Computer& computer = process_.computer();
    const std::uint32_t file_pages = computer.tuning.logs.file_pages;
    for (const auto& [number, page] : std::exchange(pages_, {})) {
      computer.disk.logs.put_unsynced({{owner_, writer_.run()}, number / file_pages},
                                      static_cast<std::uint32_t>(number % file_pages),
                                      as_bytes(page));
    }
    Commit made = next_;
    made.head.saved = std::max(made.head.saved, process_.endpoint().state().copied());
    if (writer_.end() != first_)
      made.head.runs.push_back({writer_.run(), first_, writer_.end(), writer_.last_sum()});
    Buffer bytes;
    made.head.put(bytes);
    made.stamp = process_.endpoint().publish(bytes.bytes(), computer.now()).value();
    for (Publication& one : process_.mailbox().header->state.publications) {
      if (one.stamp == made.stamp) one.is_event |= VersionKind{.is_head = true}.bits();
    }
    process_.ring_if_needed();
    return made;
  }
  [[nodiscard]] std::size_t runs() const { return next_.head.runs.size() + 1; }

 private:
  WorkerProcess& process_;
  Owner owner_;
  PageWriter writer_;
  Commit next_;  // But for its own run.
  PageNumber first_ = 0;
  std::map<PageNumber, std::string> pages_;
  PageWriter::Emit keep_ = [this](PageNumber number, Bytes page) {
    pages_[number] = as_text(page);
  };
};

// Takes each page from the first of the computers whose copy the reader accepts. False if none has
// one. `garbled log`: a read that ends well gives exactly the records of its stamp.
inline bool reads_whole(const std::vector<const Computer*>& computers, Owner owner,
                        const Commit& commit) {
  PageReader reader(commit.head);
  std::vector<std::size_t> records;
  while (reader.status() == PageReader::Status::reading) {
    const NamedPages wanted = reader.wanted();
    const auto gives_it = [&](const Computer* computer) {
      const std::uint32_t file_pages = computer->tuning.logs.file_pages;
      const LogFiles::Page page =
          computer->disk.logs.visible({{owner, wanted.run}, wanted.first / file_pages},
                                      static_cast<std::uint32_t>(wanted.first % file_pages));
      return page && reader.feed(*page);
    };
    if (std::ranges::none_of(computers, gives_it)) return false;
    while (const std::optional<Bytes> record = reader.next())
      records.push_back(std::hash<std::string_view>()(as_text(*record)));
  }
  if (reader.status() == PageReader::Status::done && records != commit.records)
    violate("garbled log", "a read ends well with other records than were committed");
  return reader.status() == PageReader::Status::done;
}

// Whether a power loss now would leave that commit, or a later one, whole on the computer.
inline bool has_synced_log(const Computer& computer, Owner owner, Stamp stamp) {
  return std::ranges::any_of(synced_heads(computer), [&](const CopyScan::Copy& copy) {
    return copy.label.owner == owner && copy.label.stamp >= stamp &&
           has_synced_pages(computer, owner, *copy.head);
  });
}

template <std::size_t MachineCount, std::size_t WorkerCount = 1>
class LogsAmong : public SavedAmong<MachineCount, 5, WorkerCount> {
 protected:
  static constexpr std::uint32_t kFilePages = 8;
  using SavedAmong<MachineCount, 5, WorkerCount>::rig;

  LogsAmong() {
    for (Computer& computer : rig.computers) {
      computer.tuning.logs = {.file_pages = kFilePages,
                              .most_stretch_pages = 4,
                              .linger = kSecond,
                              .review_gap = 20 * kMillisecond,
                              .list_gap = kSecond};
      computer.on_log = [this](std::string_view line) { said.append(line) += '\n'; };
    }
  }

  Owner owner(WorkerId worker = 0) { return owner_of(rig.computers[0].fleet.workers[worker]); }
  std::unique_ptr<LogAuthor> author(Commit resumed = {}, WorkerId worker = 0) {
    return std::make_unique<LogAuthor>(*rig.workers[worker], owner(worker), ++runs,
                                       std::move(resumed));
  }
  // Of about so many pages.
  Commit commit(LogAuthor& log, std::size_t pages) {
    for (; pages != 0; --pages) log.append(text_of(++records, kPagePayloadBytes - 4));
    return log.commit();
  }
  Commit save(LogAuthor& log, std::size_t pages, WorkerId worker = 0) {
    Commit made = commit(log, pages);
    EXPECT_TRUE(this->is_copied_within(worker, 10 * kSecond));
    return made;
  }
  // The machines that have power, and the commit or a later one whole.
  Machines keepers(const Commit& made, WorkerId worker = 0) {
    Machines machines;
    for (const Computer& computer : rig.computers) {
      if (computer.station.powered && has_synced_log(computer, owner(worker), made.stamp))
        machines.insert(computer.index());
    }
    return machines;
  }
  bool is_kept_thrice_within(const Commit& made, Time limit) {
    return rig.run_until([&] { return keepers(made).size() >= 3; }, limit, 20 * kMillisecond);
  }
  LogFiles& files(std::size_t machine) { return rig.computers[machine].disk.logs; }
  LogFile file_of(const Commit& made, PageNumber page) {
    return {{owner(), made.head.runs.back().run}, page / kFilePages};
  }
  std::uint64_t pages_written() {
    std::uint64_t total = 0;
    for (const Computer& computer : rig.computers) total += computer.disk.logs.pages_written;
    return total;
  }

  std::string said;
  RunId runs = 0;
  std::size_t records = 0;
};

}  // namespace hearsay::sim
