#include "agent/shared_files.hpp"

#include "checks.hpp"

namespace hearsay::test {
namespace {

// Each round of the arena has to wait for a call of every handle, so none may begin without need.
TEST(SharedFiles, ReleaseUnusedColumnsWithoutARoundOfTheArena) {
  const TempFolder folder;
  agent::SharedFiles files(os::RunFolder{folder.path()});
  Geometry geometry{};
  geometry.matrix_bytes = 1 << 20;
  std::byte* const memory = must(files.map_view(View::bytes(geometry, 1)));
  reinterpret_cast<ViewHeader*>(memory)->geometry = geometry;
  const View view(memory);
  const auto columns = std::as_writable_bytes(std::span(view.groups, 1));
  columns.front() = view.spare_arena().front() = std::byte{1};

  files.release(columns);
  EXPECT_EQ(view.header->arena_round.load(), 0U);
  EXPECT_EQ(columns.front(), std::byte{0});

  files.release(view.spare_arena());
  EXPECT_EQ(view.header->arena_round.load(), 1U);
  EXPECT_EQ(view.spare_arena().front(), std::byte{0});
}

}  // namespace
}  // namespace hearsay::test
