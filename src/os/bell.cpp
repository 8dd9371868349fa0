#include "os/bell.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "os/cancellation.hpp"

namespace hearsay::os {

Result<Bell> Bell::open(const std::filesystem::path& file) {
  if (mkfifo(file.c_str(), 0600) != 0 && errno != EEXIST) return refused("make", file.native());
  auto fifo = open_file(file, O_RDWR | O_NONBLOCK);
  if (!fifo) return fail(fifo.error());
  struct stat status {};
  if (fstat(fifo->get(), &status) != 0 || !S_ISFIFO(status.st_mode)) {
    return fail(Errc::io, file.string() + " is not a FIFO; remove it");
  }
  return Bell(std::move(*fifo));
}

void Bell::ring(std::uint8_t tone) const {
  const Uncancelled uncancelled;
  // It fails only if the FIFO is full, and then that is readable already.
  [[maybe_unused]] const ssize_t written = ::write(fifo_.get(), &tone, 1);
}

std::bitset<256> Bell::take_rings() const {
  const Uncancelled uncancelled;
  // Only one read: it drains any normal number of rings, and a writer that floods the FIFO cannot
  // hold the caller in a loop.
  std::array<std::uint8_t, 4096> rings;
  const ssize_t taken = ::read(fifo_.get(), rings.data(), rings.size());
  std::bitset<256> tones;
  for (ssize_t index = 0; index < taken; ++index) tones[rings[index]] = true;
  return tones;
}

}  // namespace hearsay::os
