#include "sim/world/record_files.hpp"

namespace hearsay::sim {

void FileImage::append(Bytes more) {
  if (!shared_ || shared_->size() != size_)
    shared_ = std::make_shared<std::vector<std::byte>>(bytes().begin(), bytes().end());
  shared_->insert(shared_->end(), more.begin(), more.end());
  size_ = shared_->size();
}

void RecordFiles::store_and_sync(const StoreJob& job) {
  FileImage& file = visible_[job.file];
  if (!job.appends) file = {};
  file.append(job.bytes);
  Record synced = synced_.back();
  synced[job.file] = file;
  synced_.push_back(std::move(synced));
}

void RecordFiles::store_without_sync(const StoreJob& job) {
  FileImage& file = visible_[job.file];
  if (!job.appends) file = {};
  const bool is_torn = job.appends && random_.one_in(2);
  file.append(is_torn ? job.bytes.first(random_.below(job.bytes.size())) : job.bytes);
}

void RecordFiles::restore(Record record) {
  visible_ = record;
  synced_.push_back(std::move(record));
  ++restores_;
}

void RecordFiles::lose_unsynced() {
  if (visible_ == synced_.back()) return;
  if (!random_.one_in(4)) visible_ = synced_.back();
  synced_.push_back(visible_);
}

}  // namespace hearsay::sim
