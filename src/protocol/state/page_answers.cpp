#include "protocol/state/page_answers.hpp"

namespace hearsay {
namespace {

// A pace that has been idle for so long starts again: the way may have changed.
constexpr Time kPaceStandsFor = 10 * kSecond;

void put_given(Lane& lane, const PagesGiven& given) {
  put_record(lane.out, Record::pages, [&] { given.put(lane.out); });
  lane.expedite();
}

}  // namespace

void PageAnswers::on_ask(MachineId machine, Reader& in) {
  const PageAsk ask = PageAsk::take(in);
  if (!in.ok()) return;
  if (ask.range.empty()) {
    owed_.settle(machine, [&](const Owed& owed) { return owed.ask.number == ask.number; });
  } else if (!owed_.add(machine, {.ask = ask, .is_long = logs_.is_wide(ask.range)})) {
    return;
  }
  sessions_.wake(machine, context_.now);
}

void PageAnswers::tick() {
  owed_.wake_askers(sessions_, context_.now);
  std::erase_if(paces_, [&](const auto& one) {
    return one.second.used_at() < context_.now - kPaceStandsFor;
  });
}

// The asker may drop a head on hearing `needless`. A disk that is empty or damaged shows nothing,
// or one drop would lead to the next, until a log that all had lost a page of passed for no state.
PagesGiven PageAnswers::refusal(const PageAsk& ask, bool is_read) const {
  using enum PagesGiven::Sequel;
  if (!is_read || store_.is_blind()) return {ask.number, unable};
  const std::optional<Stamp> newest = store_.newest_whole_of(ask.run.owner);
  return {ask.number, newest ? needless : lost, {}, newest.value_or(Stamp())};
}

bool PageAnswers::give(Session& session, Owed& owed) {
  using enum PagesGiven::Sequel;
  const PageRange filled = owed.stretch->filled();
  if (filled.size() * kPageBytes <= context_.tuning.state.largest_small_reply) {
    if (!session.has_room(session.small())) return false;
    put_given(session.small(),
              filled.empty() ? refusal(owed.ask, **owed.is_read)
                             : PagesGiven{owed.ask.number, none, owed.stretch->bytes(filled)});
    return true;
  }
  Lane& lane = session.bulk();
  PagePace& pace =
      paces_.try_emplace(session.peer, context_.tuning.logs, session.round_trip()).first->second;
  for (PageNumber& next = owed.ask.range.first; next != filled.end;) {
    const std::size_t pages = session.has_room(lane) ? pace.take_pages(context_.now) : 0;
    if (pages == 0) return false;
    const PageRange part{next, std::min(filled.end, next + pages)};
    next = part.end;
    put_given(lane, {owed.ask.number, next == filled.end ? none : more, owed.stretch->bytes(part)});
    pace.note_sent(lane, part.size(), context_.now);
  }
  return true;
}

bool PageAnswers::answer(Session& session, Owed& owed, bool& lacks_room) {
  const PageAsk& ask = owed.ask;
  if (owed.stretch && owed.is_read->has_value()) {
    const bool is_settled = give(session, owed);
    lacks_room |= !is_settled;
    return is_settled;
  }
  const bool is_unable = owed.stretch ? logs_.has_given_out() : logs_.is_hung();
  if (is_unable || !store_.pages().may_have(ask.run, ask.range.first)) {
    if (!session.has_room(session.small())) {
      lacks_room = true;
      return false;
    }
    put_given(session.small(), refusal(ask, !logs_.is_hung()));
    return true;
  }
  if (owed.stretch) return false;
  owed.stretch = logs_.take_wide_stretch(ask.run, ask.range);
  if (!owed.stretch) owed.stretch = logs_.take_stretch(LogStore::Use::giving, ask.run, ask.range);
  if (!owed.stretch) return false;
  owed.is_read = std::make_shared<std::optional<bool>>();
  logs_.read(owed.stretch,
             [this, is_read = owed.is_read, asker = session.peer](const Result<>& outcome) {
               *is_read = outcome.has_value();
               sessions_.wake(asker, context_.now);
             });
  return false;
}

bool PageAnswers::fill(Session& session) {
  bool lacks_room = false;
  bool has_freed = false;
  if (const auto pace = paces_.find(session.peer); pace != paces_.end())
    pace->second.follow(session.bulk(), context_.now);
  for (const bool is_long : {false, true}) {
    owed_.settle(session.peer, [&](Owed& owed) {
      if (owed.is_long != is_long || !answer(session, owed, lacks_room)) return false;
      has_freed |= std::exchange(owed.stretch, nullptr) != nullptr;
      return true;
    });
  }
  if (const auto pace = paces_.find(session.peer); pace != paces_.end())
    lacks_room ? sessions_.wake(session.peer, pace->second.due()) : pace->second.rest();
  // Others may be waiting for the memory.
  if (has_freed) owed_.wake_askers(sessions_, context_.now);
  return lacks_room;
}

}  // namespace hearsay
