// Users and groups, given by name or by number.
#pragma once

#include <sys/types.h>

#include <hearsay/types.hpp>

namespace hearsay::os {

// A name is looked up through NSS, which may wait for a directory server. A number needs no entry.
// Both fail with `bad_config`.
Result<uid_t> user_id(const std::string& user);
Result<gid_t> group_id(const std::string& group);

// Whether this process has the group, as its effective group or a supplementary one.
bool is_in_group(gid_t group);
// Whether this host lists that user in the group.
bool is_member(uid_t user, gid_t group);

}  // namespace hearsay::os
