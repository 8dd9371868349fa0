#include "c/answer.hpp"
#include "c/boundary.hpp"

using namespace hearsay;
using namespace hearsay::c;

namespace {

const hearsay_members* release_members(const std::vector<Member>& members) {
  Answer memory;
  const auto* items = memory.list(members, [&](const Member& member) {
    return hearsay_member{.id = member.id,
                          .name = memory.text(member.name),
                          .machine = member.machine,
                          .machine_name = memory.text(member.machine_name),
                          .zone = memory.text(member.zone),
                          .group = memory.text(member.group),
                          .draining = member.draining};
  });
  return memory.release(hearsay_members{items, members.size()});
}

}  // namespace

hearsay_code hearsay_query_members(hearsay_queries* queries, const hearsay_members** answer) {
  return guard([&] { *answer = release_members(object(queries)->members()); });
}

hearsay_code hearsay_query_group(hearsay_queries* queries, const char* group,
                                 const hearsay_members** answer) {
  return guard([&]() -> Result<> {
    if (group == nullptr) return fail(Errc::invalid_argument, "the group's name is null");
    *answer = release_members(object(queries)->members(group));
    return {};
  });
}

hearsay_code hearsay_query_owners(hearsay_queries* queries, const char* group, const char* key,
                                  size_t key_size, size_t count, const hearsay_owners** answer) {
  return guard([&]() -> Result<> {
    if (group == nullptr) return fail(Errc::invalid_argument, "the group's name is null");
    return object(queries)
        ->owners(group, as_bytes(std::string_view(key, key_size)), count)
        .map([&](const Owners& owners) {
          Answer memory;
          const auto* workers = memory.list(owners.workers, [](WorkerId one) { return one; });
          *answer = memory.release(hearsay_owners{workers, owners.workers.size(), owners.version});
        });
  });
}
