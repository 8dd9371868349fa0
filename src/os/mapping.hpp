// A file in shared memory.
#pragma once

#include <memory>

#include "os/descriptor.hpp"

namespace hearsay::os {

// The file is mapped once, with room to grow in place. Touch only the first `size()` bytes: those
// are allocated unless released, so they never raise SIGBUS. A forked child does not inherit the
// memory, and `mlockall` does not lock it.
class Mapping {
 public:
  enum class Access : std::uint8_t { read, write, create };

  // As `reserve`, for a file that never grows.
  static constexpr std::size_t kAsItIs = 0;

  // On failure `errno` is kept.
  static Result<Mapping> open(const std::filesystem::path& file, Access access,
                              std::size_t reserve);
  // Maps another part of the same file, to be written, for as long as the pointer is kept.
  [[nodiscard]] Result<std::shared_ptr<std::byte>> map_part(std::size_t offset,
                                                            std::size_t bytes) const;

  Mapping(Mapping&& other) noexcept;
  Mapping& operator=(Mapping&&) = delete;
  ~Mapping();

  [[nodiscard]] std::byte* data() const { return data_; }
  [[nodiscard]] std::size_t reserve() const { return reserve_; }
  [[nodiscard]] const Descriptor& file() const { return file_; }
  // Asks the kernel, since another process may have grown the file.
  [[nodiscard]] std::size_t size() const;
  [[nodiscard]] bool is_unlinked() const { return os::is_unlinked(file_); }
  // Allocates what it adds to make `bytes`. It never shrinks the file.
  Result<> grow(std::size_t bytes);
  // Gives back the addresses past so many bytes.
  void limit_to(std::size_t reserve);
  [[nodiscard]] bool contains(const std::byte* address) const {
    return std::less_equal()(data_, address) && std::less()(address, data_ + reserve_);
  }
  // Releasing a part punches a hole in the file, which frees it in every process that maps it.
  [[nodiscard]] Result<> allocate(std::span<std::byte> part) const;
  void release(std::span<std::byte> part) const;
  // Copies from where that address would be, mapped or not. Holes and errors give zeros.
  void read(const std::byte* from, std::span<std::byte> into) const;
  // A mark is a read lock on that byte of the file, which the kernel drops when its process dies.
  void mark(std::uint64_t number) const;
  void unmark(std::uint64_t number) const;
  // Whether another mapping has a mark below `number`, which is not 0.
  [[nodiscard]] bool is_marked_below(std::uint64_t number) const;
  // Takes all its pages out of this process's resident memory. The file keeps their contents.
  void unmap_pages() const;
  // The same for those that lie wholly within `part`.
  void unmap_pages(std::span<std::byte> part) const;
  // Puts a private copy in place of the pages that hold `part`, so that it stays as it is whatever
  // is written to the file. Other threads may be reading it meanwhile.
  Result<> detach(Bytes part);

 private:
  Mapping(std::filesystem::path path, Descriptor file, std::byte* data, std::size_t reserve);
  void drop_pages(std::byte* start, std::size_t bytes) const;
  [[nodiscard]] bool populate(std::span<std::byte> part, std::int64_t file_size) const;

  std::filesystem::path path_;
  Descriptor file_;
  std::byte* data_;
  std::size_t reserve_;
  std::size_t allocated_ = 0;
  Origin origin_;
};

}  // namespace hearsay::os
