#include "protocol/sessions/requests.hpp"

namespace hearsay {

Requests::Kind Requests::enrol(Requester& requester) {
  tables_.emplace_back().requester = &requester;
  return static_cast<Kind>(tables_.size() - 1);
}

void Requests::queue(Table& table, Entries::iterator entry, Time write_by) {
  const MachineId machine = entry->first.first;
  entry->second.turn = ++turns_;
  table.unwritten.emplace(std::pair(machine, turns_), entry);
  has_unwritten_[machine] = true;
  sessions_.wake(machine, std::max(write_by, context_.now));
}

void Requests::erase(Table& table, Entries::iterator entry) {
  table.unwritten.erase({entry->first.first, entry->second.turn});
  table.entries.erase(entry);
}

bool Requests::open(Kind kind, const Request& request, Time deadline, Time write_by) {
  Table& table = tables_[kind];
  const auto [entry, is_new] = table.entries.try_emplace({request.machine, request.key});
  entry->second.argument = request.argument;
  if (!is_new) return false;
  entry->second.deadline = deadline;
  table.next_deadline = std::min(table.next_deadline, deadline);
  queue(table, entry, write_by);
  return true;
}

bool Requests::close(Kind kind, MachineId machine, Request::Key key) {
  Table& table = tables_[kind];
  const auto entry = table.entries.find({machine, key});
  if (entry == table.entries.end()) return false;
  erase(table, entry);
  return true;
}

bool Requests::has_room(Kind kind, MachineId machine, std::size_t most) const {
  constexpr int kFewForEach = 4;
  const Entries& entries = tables_[kind].entries;
  if (entries.size() < most) return true;
  auto entry = entries.lower_bound({machine, {}});
  for (int held = 0; held < kFewForEach; ++held, ++entry) {
    if (entry == entries.end() || entry->first.first != machine) return true;
  }
  return false;
}

std::vector<Request> Requests::close_all(Kind kind, MachineId machine) {
  std::vector<Request> closed;
  Table& table = tables_[kind];
  for (auto next = table.entries.lower_bound({machine, {}});
       next != table.entries.end() && next->first.first == machine;) {
    closed.push_back({machine, next->first.second, next->second.argument});
    erase(table, next++);
  }
  return closed;
}

void Requests::tick() {
  for (Table& table : tables_) {
    if (context_.now < table.next_deadline) continue;
    table.next_deadline = kEndOfTime;
    std::vector<Request> expired;
    for (auto next = table.entries.begin(); next != table.entries.end();) {
      const auto entry = next++;
      if (context_.now < entry->second.deadline) {
        table.next_deadline = std::min(table.next_deadline, entry->second.deadline);
        continue;
      }
      expired.push_back({entry->first.first, entry->first.second, entry->second.argument});
      erase(table, entry);
    }
    for (const Request& request : expired) table.requester->on_timeout(request);
  }
}

bool Requests::fill(Table& table, Session& session) {
  auto next = table.unwritten.lower_bound({session.peer, 0});
  while (next != table.unwritten.end() && next->first.first == session.peer) {
    const Entries::iterator entry = next->second;
    const Requester::Written written = table.requester->write(
        {session.peer, entry->first.second, entry->second.argument}, session);
    if (written == Requester::Written::no_room) return true;
    entry->second.turn = 0;
    next = table.unwritten.erase(next);
    if (written == Requester::Written::finished) table.entries.erase(entry);
  }
  return false;
}

bool Requests::fill(Session& session) {
  if (!has_unwritten_[session.peer]) return false;
  bool any_left = false;
  for (Table& table : tables_) any_left |= fill(table, session);
  has_unwritten_[session.peer] = any_left;
  return any_left;
}

void Requests::on_reset(MachineId machine) {
  for (Table& table : tables_) {
    for (auto entry = table.entries.lower_bound({machine, {}});
         entry != table.entries.end() && entry->first.first == machine; ++entry) {
      if (entry->second.turn == 0) queue(table, entry);
    }
  }
}

}  // namespace hearsay
