#include "agent/metrics_port.hpp"

#include "http/excused_machines.hpp"

namespace hearsay::agent {

Result<> MetricsPort::serve_on(const std::string& address) {
  server_.reset();
  if (address.empty()) return {};
  if (!observer_) {
    const auto loaded = LoadedFleet::load(fleet_file_);
    if (!loaded) return fail(loaded.error());
    auto view = MappedView::open(site_);
    if (!view) return fail(view.error());
    observer_ = std::make_unique<ViewObserver>(std::move(*view),
                                               std::make_unique<Directory>(*loaded, site_.folder));
  }
  auto server = http::MetricsServer::start(
      address, [this] { return observer_->status(); },
      [this](WorkerId id) { return observer_->directory().worker_name(id); },
      [this](const Status& status) { return http::worker_figures(*observer_, status); },
      [this](const Status& status) { return http::excused_machines(*observer_, status).size(); });
  if (!server) return fail(server.error());
  server_ = std::move(*server);
  return {};
}

}  // namespace hearsay::agent
