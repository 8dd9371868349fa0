// The memory of one answer, which C frees with one call however many lists and strings it has.
#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <memory_resource>
#include <string_view>
#include <vector>

namespace hearsay::c {

class Answer {
 public:
  // A terminated copy.
  const char* text(std::string_view source) {
    auto* copy = allocator().allocate_object<char>(source.size() + 1);
    *std::ranges::copy(source, copy).out = '\0';
    return copy;
  }

  template <class Source, class Convert>
  auto* list(const std::vector<Source>& sources, Convert convert) {
    using Item = std::invoke_result_t<Convert, const Source&>;
    Item* items = allocator().allocate_object<Item>(sources.size());
    std::ranges::transform(sources, items, convert);
    return items;
  }

  // The same in the sources' own memory, for one list so long that fresh pages would be most of
  // its cost.
  template <class Source, class Convert>
  auto* list_in_place(std::vector<Source> sources, Convert convert) {
    return convert_in_place(keep(std::move(sources)), convert);
  }

  // These two are its halves. Only the first allocates.
  template <class Source>
  std::vector<Source>& keep(std::vector<Source> sources) {
    const auto kept = std::make_shared<std::vector<Source>>(std::move(sources));
    arena_->sources = kept;
    return *kept;
  }

  template <class Source, class Convert>
  static auto* convert_in_place(std::vector<Source>& sources, Convert convert) {
    using Item = std::invoke_result_t<Convert, const Source&>;
    static_assert(sizeof(Item) == sizeof(Source) && alignof(Item) <= alignof(Source) &&
                  std::is_trivially_destructible_v<Source>);
    auto* items = reinterpret_cast<Item*>(sources.data());
    for (std::size_t index = 0; index < sources.size(); ++index) {
      std::construct_at(items + index, convert(sources[index]));
    }
    return items;
  }

  // Gives C the answer's top struct, with the address of its owner just in front of it.
  template <class Top>
  Top* release(const Top& top) {
    struct Block {
      Arena* owner;
      Top top;
    };
    static_assert(offsetof(Block, top) == sizeof(void*));
    auto* block = allocator().allocate_object<Block>();
    *block = {arena_.release(), top};
    return &block->top;
  }

  static void free(const void* top) { delete static_cast<Arena* const*>(top)[-1]; }

 private:
  struct Arena : std::pmr::monotonic_buffer_resource {
    using monotonic_buffer_resource::monotonic_buffer_resource;
    std::shared_ptr<void> sources;
  };

  std::pmr::polymorphic_allocator<> allocator() { return arena_.get(); }

  std::unique_ptr<Arena> arena_ = std::make_unique<Arena>(std::pmr::new_delete_resource());
};

}  // namespace hearsay::c
