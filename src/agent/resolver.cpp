#include "agent/resolver.hpp"

#include "os/threads.hpp"

namespace hearsay::agent {
namespace {

constexpr std::size_t kMaxLookups = 256;
constexpr std::size_t kMaxAskers = 64;  // Of one address.

}  // namespace

void Resolver::ask(const std::string& address, Asker asker) {
  const auto parsed = parse_address(address);
  if (!parsed || parsed->numeric) return asker(parsed.and_then(resolve));

  const auto under_way = waiting_.find(address);
  const bool joins = under_way != waiting_.end();
  if (joins ? under_way->second.size() >= kMaxAskers : waiting_.size() >= kMaxLookups) {
    return asker(fail(Errc::io, "cannot resolve " + parsed->host + ": too many lookups hang"));
  }
  waiting_[address].push_back(std::move(asker));
  if (joins) return;
  const int error = os::start_detached(
      "hearsay-resolve", [this, loop = loop_, lookup = lookup_, address, parsed] {
        loop->post([this, address, found = lookup(*parsed)] { answer(address, found); });
      });
  if (error == 0) return;
  errno = error;
  answer(address, os::refused("resolve", parsed->host));
}

void Resolver::answer(const std::string& address, const Answer& answer) {
  const auto entry = waiting_.extract(address);
  for (const Asker& asker : entry.mapped()) asker(answer);
}

}  // namespace hearsay::agent
