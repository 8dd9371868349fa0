#include "bench/lone_agent/meters/parts.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <unistd.h>

#include <bit>
#include <fstream>
#include <set>

#include "spawn/process.hpp"

namespace hearsay::lone {
namespace {

// Empty for code that works for whoever calls it.
std::string part_of_source(std::string_view path) {
  // A compiler's cache may have built it from another copy of the sources.
  constexpr std::string_view kRoot = "/src/";
  constexpr std::string_view kProtocol = "protocol/";
  const std::size_t root = path.rfind(kRoot);
  if (root == std::string_view::npos) return {};
  path.remove_prefix(root + kRoot.size());
  path = path.substr(0, path.rfind(':'));
  if (!exists(std::filesystem::path(HEARSAY_SOURCES) / path)) return {};
  if (path.starts_with(kProtocol)) path.remove_prefix(kProtocol.size());
  const std::size_t slash = path.find('/');
  if (slash == std::string_view::npos) return "node";
  static const std::set<std::string_view> tools{"base", "common", "ipc", "net", "os"};
  return std::string(tools.contains(path.substr(0, slash)) ? "" : path.substr(0, slash));
}

// The keys are addresses in this program's file. For each, addr2line prints it, and then the source
// line of each function that is inlined there.
void look_up(std::map<std::uintptr_t, std::string>& parts) {
  const auto base = std::filesystem::temp_directory_path() / "hearsay-lines-XXXXXX";
  std::string folder = base;
  if (parts.empty() || mkdtemp(folder.data()) == nullptr) return;
  {
    std::ofstream asked(folder + "/addresses");
    for (const auto& [address, part] : parts) asked << fmt::format("{:#x}\n", address);
  }
  Process({"/usr/bin/env", "addr2line", "-aie", this_program(), "@" + folder + "/addresses"},
          {.log = folder + "/lines"})
      .wait();
  std::ifstream lines(folder + "/lines");
  std::string* part = nullptr;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("0x")) {
      part = &parts[std::stoull(line, nullptr, 16)];
    } else if (part != nullptr && part->empty()) {
      *part = part_of_source(line);
    }
  }
  std::filesystem::remove_all(folder);
}

struct Location {
  std::string library;  // Empty for this program.
  std::uintptr_t in_file = 0;
};

Location locate(std::uintptr_t address) {
  Dl_info info{};
  link_map* map = nullptr;
  if (dladdr1(std::bit_cast<void*>(address), &info, reinterpret_cast<void**>(&map),
              RTLD_DL_LINKMAP) == 0)
    return {"kernel"};
  const std::string file = std::filesystem::path(map->l_name).filename();
  return {file.substr(0, file.find('.')), address - map->l_addr};
}

}  // namespace

Shares sort_into_parts(const std::map<CallStack, double>& weights) {
  std::map<std::uintptr_t, Location> locations;
  std::map<std::uintptr_t, std::string> parts;
  for (const auto& [stack, weight] : weights) {
    for (const std::uintptr_t address : stack) {
      if (locations.contains(address)) continue;
      const Location& location = locations[address] = locate(address);
      if (location.library.empty()) parts[location.in_file];
    }
  }
  look_up(parts);
  const auto part_of = [&](const CallStack& stack) -> std::string {
    for (const std::uintptr_t address : stack) {
      const auto& [library, in_file] = locations[address];
      if (library.empty() && !parts[in_file].empty()) return parts[in_file];
    }
    return stack.empty() || locations[stack[0]].library.empty() ? "unsorted"
                                                                : locations[stack[0]].library;
  };
  Shares shares;
  for (const auto& [stack, weight] : weights) shares[part_of(stack)] += weight;
  return shares;
}

}  // namespace hearsay::lone
