#include "os/accounts.hpp"

#include <fmt/core.h>
#include <grp.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <system_error>
#include <vector>

#include "base/error.hpp"

namespace hearsay::os {
namespace {

template <class Entry, class Id>
Result<Id> look_up(std::string_view kind, const std::string& name, Id Entry::*id,
                   int (*find)(const char*, Entry*, char*, std::size_t, Entry**)) {
  Id number = 0;
  const char* const end = name.data() + name.size();
  if (const auto [stop, error] = std::from_chars(name.data(), end, number);
      stop == end && error == std::errc{}) {
    return number;
  }
  // A group's entry has the names of all its members.
  for (std::vector<char> buffer(1024);; buffer.resize(buffer.size() * 2)) {
    Entry entry{};
    Entry* found = nullptr;
    const int error = find(name.c_str(), &entry, buffer.data(), buffer.size(), &found);
    if (found != nullptr) return entry.*id;
    if (error == ERANGE) continue;
    return fail(Errc::bad_config, error == 0
                                      ? fmt::format("this host has no {} named {}", kind, name)
                                      : fmt::format("cannot look up the {} {}: {}", kind, name,
                                                    std::generic_category().message(error)));
  }
}

}  // namespace

Result<uid_t> user_id(const std::string& user) {
  return look_up("user", user, &passwd::pw_uid, getpwnam_r);
}

Result<gid_t> group_id(const std::string& group) {
  return look_up("group", group, &group::gr_gid, getgrnam_r);
}

bool is_in_group(gid_t group) { return getegid() == group || group_member(group) != 0; }

bool is_member(uid_t user, gid_t group) {
  std::vector<char> buffer(64 << 10);
  passwd entry{};
  passwd* found = nullptr;
  getpwuid_r(user, &entry, buffer.data(), buffer.size(), &found);
  std::vector<gid_t> groups(NGROUPS_MAX);
  int count = static_cast<int>(groups.size());
  return found != nullptr && getgrouplist(entry.pw_name, entry.pw_gid, groups.data(), &count) > 0 &&
         std::count(groups.begin(), groups.begin() + count, group) != 0;
}

}  // namespace hearsay::os
