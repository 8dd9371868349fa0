#include "sim/churn/tenant.hpp"

#include "client/public_ids.hpp"
#include "sim/checks/single_fates.hpp"

namespace hearsay::sim {

using Wish = ApplicationForm::Wish;

void Tenant::read_outcomes() {
  for (const Outcome& outcome : endpoint().ledger().outcomes()) {
    annals_.told(outcome);
    annals_.careers.told(endpoint(), outcome);
    check_single_fates(endpoint(), {&outcome, 1});
    if (outcome.fate != Fate::delivered && stage_ == Stage::open)
      endpoint().ledger().failures().dismiss(outcome);
  }
}

void Tenant::leave(Stage next, bool closes) {
  annals_.careers.ended(endpoint());
  stage_ = next;
  if (!closes) return;
  endpoint().begin_close();
  endpoint().finish_close();
  read_outcomes();
  require_outcomes();
}

void Tenant::end(bool closes) {
  if (stage_ == Stage::open) leave(Stage::joining, closes && is_open());
  fetch_.reset();
  joiner_.end();
  stage_ = is_over() ? Stage::gone : Stage::joining;
}

void Tenant::move_to(Computer& computer, bool takes_over) {
  end(random_.one_in(2));
  joiner_.computer = &computer;
  joiner_.takes_over |= takes_over;
}

void Tenant::retire() { leave(Stage::retiring, true); }

void Tenant::abandon() {
  end(random_.one_in(2));
  stage_ = Stage::gone;
}

std::string Tenant::describe() const {
  const Latch<Permit>* permit =
      computer().view() ? computer().view()->permit(column_of(joiner_.opens_as())) : nullptr;
  return fmt::format("{} on c{} stays in stage {} as {:#x}, with a permit for {:#x}", name(),
                     computer().index(), static_cast<int>(stage_), joiner_.opens_as(),
                     permit != nullptr ? permit->load().incarnation : 0);
}

void Tenant::open() {
  if (!joiner_.take_seat()) return;
  annals_.careers.shows_life(joiner_.opens_as(), computer().timeline.now());
  if (!joiner_.try_open()) return;
  stage_ = Stage::open;
  opened_at_ = computer().timeline.now();
  unsaved_ = {};
  id_ = joiner_.opens_as();
  computer().timeline.trace("{} opens on c{} as {:#x}, {:#x}", name(), computer().index(),
                            joiner_.opens_as(), endpoint().incarnation());
  annals_.opened(name(), endpoint(),
                 joiner_.process()->view().permit(column_of(joiner_.opens_as()))->load().stay,
                 computer().index());
  annals_.careers.opened(endpoint(), computer());
  on_open(*this);
}

Result<MessageId> Tenant::send(WorkerId receiver) {
  annals_.careers.follow_row(endpoint(), joiner_.process()->view().column_count());
  const MessageId payload{joiner_.opens_as(), receiver, endpoint().incarnation()};
  Result<MessageId> sent =
      endpoint().try_send(receiver, std::as_bytes(std::span(&payload, 1)), computer().now());
  if (sent) {
    annals_.sent(*sent);
    annals_.careers.sent(endpoint(), *sent);
  }
  joiner_.process()->ring_if_needed();
  return sent;
}

void Tenant::read() {
  while (const Result<Message> message = joiner_.process()->receive()) {
    annals_.received(*message, endpoint());
    if (pauses_with_next != 0) {
      reads_from = std::exchange(pauses_with_next, 0);
      return;
    }
    if (!is_quiet && random_.one_in(3)) std::ignore = send(message->sender);
  }
}

Freshest Tenant::freshest(WorkerId subject) {
  const ViewReader reader = joiner_.process()->queries();
  Freshest answer = reader.freshest(column_of(subject), {}, computer().now());
  make_public(reader.view(), answer, subject);
  for (const Holder& holder : answer.holders) {
    annals_.known(subject, holder.stamp);
    annals_.known(holder.worker, {holder.incarnation, 1});
    annals_.careers.check_claim(holder.worker, holder.incarnation, subject, holder.stamp);
  }
  return answer;
}

Silent Tenant::silent() {
  const ViewReader reader = joiner_.process()->queries();
  Silent answer = reader.silent(Duration(kSecond), Silence::life, computer().now());
  make_public(reader.view(), answer);
  annals_.careers.check_silent(answer, reader.view(), kSecond, computer().timeline.now());
  return answer;
}

Stamp Tenant::knows(WorkerId subject) const {
  return stamp_of(joiner_.process()->view(), subject, endpoint().knows(column_of(subject)));
}

void Tenant::ask(WorkerId subject) {
  for (const WorkerId knower : {joiner_.opens_as(), random_.pick(annals_.names()).first}) {
    const Claim claim =
        joiner_.process()->queries().knows_publicly(knower, subject, computer().now());
    annals_.known(subject, claim.stamp);
    annals_.careers.check_claim(knower, claim.incarnation, subject, claim.stamp);
  }
  freshest(subject);
  silent();
}

void Tenant::fetch(WorkerId subject) {
  const View view = joiner_.process()->view();
  if (!fetch_) {
    const WorkerId column = column_of(subject);
    if (!random_.one_in(10) || column >= view.column_count() || !view.is_member(column) ||
        !view.is_of(subject))
      return;
    fetched_ = subject;
    least_fetched_ = annals_.saved_of(subject);
    fetch_.emplace(computer(), std::array{column});
  }
  const std::optional<State> state = fetch_->poll();
  if (!state) return;
  fetch_.reset();
  if (view.is_of(fetched_) && is_listed_(fetched_))
    annals_.fetched(fetched_, *state, least_fetched_);
}

void Tenant::work() {
  const Time now = computer().timeline.now();
  endpoint().show_life(computer().now());
  annals_.careers.shows_life(joiner_.opens_as(), now);
  annals_.careers.follow_row(endpoint(), joiner_.process()->view().column_count());
  if (now >= reads_from) read();
  if (now >= reads_outcomes_from) read_outcomes();
  // Some are long gone.
  const WorkerId other = random_.one_in(4)
                             ? random_.pick(annals_.names()).first
                             : random_.pick(computer().in_force().workers).public_id();
  if (!is_quiet && random_.one_in(2)) std::ignore = send(other);
  ask(other);
  fetch(other);
  if (unsaved_.known() && endpoint().state().is_copied(unsaved_))
    annals_.saved(joiner_.opens_as(), std::exchange(unsaved_, {}), published_at_);
  // A version from before a recovery is never confirmed.
  if (unsaved_.known() ? endpoint().must_publish_again() : publishes_ && random_.one_in(30)) {
    if (!unsaved_.known()) unsaved_since_ = now;
    const WorkerId own = joiner_.opens_as();
    unsaved_ = endpoint().publish(std::as_bytes(std::span(&own, 1)), computer().now()).value();
    published_at_ = now;
  }
  joiner_.process()->ring_if_needed();
}

void Tenant::step() {
  if (!computer().station.powered) return;
  if (stage_ == Stage::joining) return open();
  if (stage_ == Stage::gone) return;
  if (!joiner_.is_at_home()) return end(false);
  if (stage_ == Stage::open) return endpoint().evicted() ? end(false) : work();
  const auto ruling = joiner_.apply({.wish = Wish::retire,
                                     .name = FixedText<64>(name()),
                                     .incarnation = endpoint().incarnation(),
                                     .worker = joiner_.opens_as()});
  if (ruling && (*ruling || ruling->error().code != Errc::no_agent)) end(false);
}

}  // namespace hearsay::sim
