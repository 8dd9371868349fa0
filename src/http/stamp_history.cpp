#include "http/stamp_history.hpp"

#include <algorithm>

#include "base/worker_ids.hpp"

namespace hearsay::http {
namespace {

constexpr auto kReach = std::chrono::minutes(5);
// Thinning leaves no gap over this part of its age.
constexpr int kAgeToGap = 4;

}  // namespace

Duration StampHistory::Column::behind(Stamp held) const {
  const auto newer = std::ranges::upper_bound(sightings, held, {}, &Sighting::stamp);
  if (newer == sightings.end()) return {};
  return (newer == sightings.begin() ? newer : newer - 1)->age;
}

void StampHistory::record(std::vector<Stamp> newest, Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  // An observer's answer can fall when its agent restarts, so each moment builds on the last.
  if (!moments_.empty()) {
    const std::vector<Stamp>& last = moments_.back().newest;
    newest.resize(std::max(newest.size(), last.size()));
    for (std::size_t id = 0; id < last.size(); ++id) newest[id] = std::max(newest[id], last[id]);
  }
  moments_.push_back({now, std::move(newest)});
  thin(now);
}

void StampHistory::thin(Clock::time_point now) {
  for (std::size_t i = 1; i + 1 < moments_.size(); ++i) {
    const Clock::time_point next = moments_[i + 1].at;
    if ((next - moments_[i - 1].at) * kAgeToGap <= now - next) moments_.erase(moments_.begin() + i);
  }
  while (moments_.size() > 1 && now - moments_[1].at >= kReach) moments_.erase(moments_.begin());
}

StampHistory::Column StampHistory::column(WorkerId worker, Clock::time_point now) const {
  const std::scoped_lock lock(mutex_);
  Column column;
  worker = column_of(worker);
  for (const Moment& moment : moments_) {
    if (worker < moment.newest.size() && moment.at <= now) {
      column.sightings.push_back({now - moment.at, moment.newest[worker]});
    }
  }
  return column;
}

Duration StampHistory::reach(Clock::time_point now) const {
  const std::scoped_lock lock(mutex_);
  return moments_.empty() ? Duration() : now - moments_.front().at;
}

}  // namespace hearsay::http
