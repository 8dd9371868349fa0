#include "sim/world/log_files.hpp"

#include "base/error.hpp"

namespace hearsay::sim {
namespace {

using PageContents = std::array<std::byte, kPageBytes>;

std::uint32_t pages_of(const LogJob& job) {
  return static_cast<std::uint32_t>(job.bytes.size() / kPageBytes);
}

LogFiles::Page page_at(const std::vector<LogFiles::Page>& pages, std::uint32_t place) {
  return place < pages.size() ? pages[place] : nullptr;
}

}  // namespace

std::uint32_t LogFiles::File::pages() const {
  return std::max(static_cast<std::uint32_t>(synced.size()),
                  cached.empty() ? 0 : cached.rbegin()->first + 1);
}

std::vector<PageRange> LogFiles::File::holes() const {
  std::vector<PageRange> found;
  for (std::uint32_t place = 0, end = pages(); place < end; ++place) {
    if (page_at(synced, place) || cached.contains(place)) continue;
    if (found.empty() || found.back().end != place) found.push_back({place, place});
    ++found.back().end;
  }
  return found;
}

LogFiles::Page LogFiles::synced(const LogFile& file, std::uint32_t place) const {
  const auto found = files_.find(file);
  if (found == files_.end() || !found->second.is_name_synced) return nullptr;
  return page_at(found->second.synced, place);
}

LogFiles::Page LogFiles::visible(const LogFile& file, std::uint32_t place) const {
  const auto found = files_.find(file);
  if (found == files_.end()) return nullptr;
  const auto cached = found->second.cached.find(place);
  return cached != found->second.cached.end() ? cached->second
                                              : page_at(found->second.synced, place);
}

void LogFiles::put_unsynced(const LogFile& file, std::uint32_t place, Bytes page) {
  auto contents = std::make_shared<PageContents>();
  copy_bytes(page, contents->data());
  files_[file].cached[place] = std::move(contents);
  files_[file].dirty.insert(place);
}

void LogFiles::put_some(const LogJob& job) {
  const bool is_whole = random_.one_in(2);
  for (std::uint32_t index = 0; index < pages_of(job); ++index) {
    if (is_whole || random_.one_in(2))
      put_unsynced(job.file, job.first + index, job.bytes.subspan(index * kPageBytes, kPageBytes));
  }
}

// As in Linux, a page that could not be written stays in the cache, and no later sync tries it.
void LogFiles::write_back(File& file, bool is_reliable) {
  if (is_reliable || random_.one_in(2)) file.synced.resize(file.pages());
  const bool is_all_lost = !is_reliable && random_.one_in(2);
  for (const std::uint32_t place : std::exchange(file.dirty, {})) {
    if (is_reliable) {
      file.synced[place] = file.cached.extract(place).mapped();
    } else if (!is_all_lost && place < file.synced.size()) {
      Page& page = file.synced[place];
      auto torn = std::make_shared<PageContents>(page ? *page : PageContents{});
      const std::size_t sectors = random_.one_in(2) ? 8 : random_.below(8);
      copy_bytes(Bytes(*file.cached.at(place)).first(512 * sectors), torn->data());
      page = std::move(torn);
    }
  }
}

std::uint64_t LogFiles::free_pages() const {
  std::uint64_t free = room_pages;
  for (const auto& [name, file] : files_) free -= std::min<std::uint64_t>(free, file.pages());
  return free;
}

Result<> LogFiles::read(const LogJob& job) {
  if (const auto file = files_.find(job.file);
      job.kind == LogJob::Kind::scrub && file != files_.end())
    std::erase_if(file->second.cached,
                  [&](const auto& one) { return !file->second.dirty.contains(one.first); });
  if (job.kind == LogJob::Kind::read) pages_read += pages_of(job);
  for (std::uint32_t index = 0; index < pages_of(job); ++index) {
    const Page page = unreadable == 0 ? visible(job.file, job.first + index) : nullptr;
    copy_bytes(page ? *page : PageContents{}, job.bytes.data() + index * kPageBytes);
  }
  return unreadable == 0 ? Result<>() : fail(Errc::io, "the read failed");
}

LogJobEnd LogFiles::write(const LogJob& job, bool is_full, bool do_syncs_fail) {
  const auto found = files_.find(job.file);
  if ((found != files_.end() ? found->second.pages() : 0) < job.kept_pages)
    return {fail(Errc::io, "the file was removed or cut short"), true};
  if (is_full) put_some(job);
  if (is_full || free_pages() < pages_of(job)) return {fail(Errc::no_room, "the disk is full")};
  for (std::uint32_t index = 0; index < pages_of(job); ++index)
    put_unsynced(job.file, job.first + index, job.bytes.subspan(index * kPageBytes, kPageBytes));
  write_back(files_.at(job.file), !do_syncs_fail);
  if (do_syncs_fail) return {fail(Errc::io, "the sync failed")};
  pages_written += pages_of(job);
  if (job.kept_pages == 0) {
    files_.at(job.file).is_name_synced = true;
    removed_.clear();
  }
  return {.free_pages = free_pages()};
}

LogJobEnd LogFiles::perform(const LogJob& job, bool is_full, bool do_syncs_fail) {
  is_full |= full != 0;
  if (job.kind == LogJob::Kind::write) return write(job, is_full, do_syncs_fail || failing != 0);
  LogJobEnd end{.free_pages = is_full ? 0 : free_pages()};
  if (job.kind == LogJob::Kind::list) {
    for (const auto& [name, file] : files_) end.files.push_back({name, file.pages(), file.holes()});
  } else if (job.kind != LogJob::Kind::remove) {
    end.outcome = read(job);
  } else if (auto file = files_.extract(job.file)) {
    removed_.insert(std::move(file));
  }
  return end;
}

void LogFiles::interrupt(const LogJob& job) {
  if (random_.one_in(3)) {
    perform(job, false, false);
  } else if (job.kind == LogJob::Kind::write &&
             (job.kept_pages == 0 || files_.contains(job.file))) {
    put_some(job);
  }
}

void LogFiles::lose_power() {
  std::erase_if(files_,
                [&](const auto& one) { return !one.second.is_name_synced && random_.one_in(2); });
  std::erase_if(removed_, [&](const auto&) { return random_.one_in(2); });
  files_.merge(removed_);
  removed_.clear();
  for (auto& [name, file] : files_) {
    write_back(file, false);
    file.cached.clear();
    file.is_name_synced = true;
  }
}

void LogFiles::damage(const LogFile& file, std::uint32_t place) {
  harmed_.insert(file);
  Page& page = files_.at(file).synced.at(place);
  auto harmed = std::make_shared<PageContents>(page ? *page : PageContents{});
  (*harmed)[random_.below(random_.one_in(2) ? 64 : kPageBytes)] ^=
      static_cast<std::byte>(1U << random_.below(8));
  page = std::move(harmed);
}

void LogFiles::cut_short(const LogFile& file, std::uint32_t pages) {
  harmed_.insert(file);
  File& cut = files_.at(file);
  cut.synced.resize(std::min<std::size_t>(pages, cut.synced.size()));
  cut.cached.erase(cut.cached.lower_bound(pages), cut.cached.end());
  cut.dirty.erase(cut.dirty.lower_bound(pages), cut.dirty.end());
}

void LogFiles::remove_folder() {
  for (const auto& [name, file] : std::exchange(files_, {})) harmed_.insert(name);
  removed_.clear();
}

void LogFiles::replace(Image image) {
  files_ = std::move(image);
  removed_.clear();
  lose_power();
}

}  // namespace hearsay::sim
