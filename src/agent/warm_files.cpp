#include "agent/warm_files.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include "ipc/reserves.hpp"

namespace hearsay::agent {

WarmFiles::WarmFiles(const os::RunFolder& folder) : view_(folder.view()) {
  add(view_, kViewReserve);
  const ViewHeader* view = header();
  if (view == nullptr || view->magic.load() != kViewMagic) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder.path, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == os::RunFolder::kMailboxExtension)
      add(entry->path(), agents_mailbox_reserve(view->geometry));
  }
}

// Holes are left alone, since a fault would allocate them.
void WarmFiles::add(const std::filesystem::path& file, std::size_t reserve) {
  auto mapping = os::Mapping::open(file, os::Mapping::Access::write, reserve);
  if (!mapping) return;
  const int descriptor = mapping->file().get();
  const auto size = static_cast<off_t>(mapping->size());
  for (off_t end = 0; end < size;) {
    const off_t start = lseek(descriptor, end, SEEK_DATA);
    end = std::min(lseek(descriptor, start, SEEK_HOLE), size);
    if (start < 0 || end <= start) break;
    madvise(mapping->data() + start, static_cast<std::size_t>(end - start), MADV_POPULATE_READ);
  }
  files_.emplace(file, std::move(*mapping));
}

ViewHeader* WarmFiles::header() const {
  const auto view = files_.find(view_);
  if (view == files_.end() || view->second.size() < offsetof(ViewHeader, geometry)) return nullptr;
  auto* found = reinterpret_cast<ViewHeader*>(view->second.data());
  return found->magic.load() != 0 ? found : nullptr;
}

void WarmFiles::drop_removed() {
  std::erase_if(files_, [](const auto& file) { return file.second.is_unlinked(); });
}

std::optional<os::Mapping> WarmFiles::take(const std::filesystem::path& file, std::size_t reserve) {
  auto found = files_.extract(file);
  if (!found || found.mapped().reserve() != reserve || found.mapped().is_unlinked()) return {};
  return std::move(found.mapped());
}

}  // namespace hearsay::agent
