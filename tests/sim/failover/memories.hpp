// The two ways in which a counter keeps its items: as published state, or in a log.
#pragma once

#include "client/log_reader.hpp"
#include "client/log_writer.hpp"
#include "sim/failover/books.hpp"
#include "sim/world/fetch_process.hpp"
#include "sim/world/worker_process.hpp"

namespace hearsay::sim {

// Its calls fail with `empty` while they must wait. After any other error the process ends.
class Memory {
 public:
  virtual ~Memory() = default;

  virtual Result<Items> try_resume() = 0;
  // A version that has `all`. The news is since the last call, even if that had to wait.
  virtual Result<Stamp> try_save(const Items& all, std::span<const std::size_t> news) = 0;
  // What ends a wait for copies.
  [[nodiscard]] virtual Result<> check_saving() const { return {}; }
};

class PublishedMemory final : public Memory {
 public:
  explicit PublishedMemory(WorkerProcess& process) : process_(process) {}

  Result<Items> try_resume() override;
  Result<Stamp> try_save(const Items& all, std::span<const std::size_t> news) override;

 private:
  WorkerProcess& process_;
  // Large versions take another lane than questions do.
  const std::size_t padding_ = process_.computer().timeline.random.one_in(4) ? 40'000 : 0;
  std::optional<FetchProcess> fetch_;
};

// One read of a log, by its worker or by an observer. The books check what it gives.
class LogRead {
 public:
  LogRead(Computer& computer, WorkerId worker, LogAccess access, Books& books)
      : computer_(computer),
        worker_(worker),
        books_(books),
        reader_(std::move(access), column_of(worker)) {}

  // It takes only some records at a time.
  Result<Items> poll();
  [[nodiscard]] const LogHead& head() const { return reader_.head(); }
  [[nodiscard]] Digest digest() const { return digest_; }
  LogReader& reader() { return reader_; }

 private:
  Computer& computer_;
  WorkerId worker_;
  Books& books_;
  LogReader reader_;
  const Items least_ = books_.saved_of(worker_);
  const std::shared_ptr<Mapping> view_ = computer_.view_file;
  bool is_open_ = false;
  Items items_;
  Digest digest_;
};

class LoggedMemory final : public Memory {
 public:
  LoggedMemory(WorkerProcess& process, Books& books) : process_(process), books_(books) {}

  Result<Items> try_resume() override;
  Result<Stamp> try_save(const Items& all, std::span<const std::size_t> news) override;
  [[nodiscard]] Result<> check_saving() const override;

 private:
  struct Rewrite {
    LogMark mark;
    Digest digest = {};    // Of the records after it.
    std::size_t done = 0;  // Bytes of the state.
  };

  Result<> try_read();
  Result<> append(std::size_t offset, Bytes bits);
  Result<> rewrite_some(const Items& all, bool is_urgent);

  WorkerProcess& process_;
  Books& books_;
  Random& random_ = process_.computer().timeline.random;
  const std::uint64_t long_rarity_ = random_.pick<std::uint64_t>({3, 50, 50});
  const bool rewrites_early_ = random_.one_in(2);
  const bool folds_ = random_.one_in(2);  // Otherwise it rewrites when a commit has too many runs.
  std::optional<LogAccess> access_;
  std::optional<LogRead> read_;
  Items resumed_;
  std::optional<LogWriter> writer_;
  Digest digest_;
  std::deque<std::size_t> unlogged_;
  std::optional<Rewrite> rewrite_;
  bool must_trim_ = false;
};

}  // namespace hearsay::sim
