#include "http/dashboard.hpp"

#include "base/error.hpp"
#include "base/worker_ids.hpp"

namespace hearsay::http {
namespace {

constexpr auto kHistoryInterval = std::chrono::milliseconds(100);
constexpr int kMomentsPerMemberList = 10;

struct WebFile {
  std::string_view path;
  std::string_view content_type;
  std::string_view content;
};

constexpr auto kWebFiles = std::to_array<WebFile>({
#include "web_files.inc"
});

// `own` is the name that the dashboard was told to listen on.
bool names_loopback(std::string_view header, std::string_view own) {
  const auto address = parse_address(header, 80);
  return address && (address->is_loopback() || address->host == own);
}

}  // namespace

Result<std::unique_ptr<Dashboard>> Dashboard::start(Queries& queries, std::string_view address,
                                                    FleetNames names,
                                                    AgentWatch::Surveyor surveyor) {
  std::unique_ptr<Dashboard> dashboard(
      new Dashboard(queries, std::move(names), std::move(surveyor)));
  auto server = Server::start(address, std::bind_front(&Dashboard::answer, dashboard.get()));
  if (!server) return fail(server.error());
  dashboard->server_ = std::move(*server);
  dashboard->historian_ = std::jthread(std::bind_front(&Dashboard::keep_history, dashboard.get()));
  return dashboard;
}

std::string Dashboard::url() const { return "http://" + server_->address().to_string() + "/"; }

Reply Dashboard::answer(const Request& request) const {
  // Any web site can point its own name at 127.0.0.1 and so read this server through a visitor's
  // browser, but it cannot change the Host header. The port is free to differ, for SSH tunnels.
  if (request.loopback_name && !names_loopback(request.host, *request.loopback_name)) {
    return {403, "this dashboard is on loopback: open it as localhost, 127.0.0.1 or [::1]\n"};
  }
  if (request.path.starts_with("/api/"))
    return answer_api(request, queries_, history_, *published_.latest(), agents_.latest(), names_);
  const std::string path = request.path == "/" ? "/index.html" : request.path;
  for (const WebFile& file : kWebFiles) {
    if (file.path == path) return {200, std::string(file.content), std::string(file.content_type)};
  }
  return {404, "no such page\n"};
}

void Dashboard::keep_history(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const std::vector<Member> members = queries_.members();
    for (int i = 0; i < kMomentsPerMemberList && !stop.stop_requested(); ++i) {
      std::vector<Stamp> newest;
      for (const Member& member : members) {
        const std::size_t column = column_of(member.id);
        newest.resize(std::max(newest.size(), column + 1));
        newest[column] = queries_.knows(member.id);
      }
      newest.shrink_to_fit();
      history_.record(std::move(newest), Clock::now());
      std::this_thread::sleep_for(kHistoryInterval);
    }
  }
}

}  // namespace hearsay::http
