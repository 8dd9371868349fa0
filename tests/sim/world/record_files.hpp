// The two files that `Host::store` writes, with every state that they were ever synced in.
#pragma once

#include <memory>
#include <vector>

#include "protocol/host.hpp"
#include "sim/world/random.hpp"

namespace hearsay::sim {

// A file at one moment. Images of a file that only grows share their bytes.
class FileImage {
 public:
  FileImage() = default;
  explicit FileImage(Bytes bytes) { append(bytes); }

  // Valid until any image of the file grows.
  [[nodiscard]] Bytes bytes() const { return shared_ ? Bytes(*shared_).first(size_) : Bytes(); }
  void append(Bytes more);

  // Only for a copy of the same image.
  friend bool operator==(const FileImage&, const FileImage&) = default;

 private:
  std::shared_ptr<std::vector<std::byte>> shared_;
  std::size_t size_ = 0;
};

class RecordFiles {
 public:
  struct Record {
    FileImage incarnations;
    FileImage fleet_record = {};

    FileImage& operator[](StoredFile file) {
      return file == StoredFile::incarnations ? incarnations : fleet_record;
    }
    friend bool operator==(const Record&, const Record&) = default;
  };

  explicit RecordFiles(Random& random) : random_(random) {}

  // What a starting agent reads, which a power loss may still take back.
  [[nodiscard]] const Record& record() const { return visible_; }
  // Oldest first. The first is empty.
  [[nodiscard]] const std::vector<Record>& backups() const { return synced_; }
  // How often `restore` was called.
  [[nodiscard]] std::size_t restores() const { return restores_; }

  void store_and_sync(const StoreJob& job);
  void store_without_sync(const StoreJob& job);
  void restore(Record record);
  void lose_unsynced();

 private:
  Random& random_;
  Record visible_;
  std::vector<Record> synced_{Record{}};
  std::size_t restores_ = 0;
};

}  // namespace hearsay::sim
