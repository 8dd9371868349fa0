#include "sim/churn/tenant.hpp"

#include "client/public_ids.hpp"

namespace hearsay::sim {

using Wish = ApplicationForm::Wish;

void Tenant::read_outcomes() {
  for (const Outcome& outcome : endpoint().ledger().outcomes()) {
    annals_.told(outcome);
    annals_.careers.told(endpoint(), outcome);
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
  application_.reset();
  process_.reset();
  computer_->wake_agent();
  stage_ = is_over() ? Stage::gone : Stage::joining;
}

void Tenant::move_to(Computer& computer, bool takes_over) {
  end(random_.one_in(2));
  computer_ = &computer;
  takes_over_ |= takes_over;
}

void Tenant::retire() { leave(Stage::retiring, true); }

void Tenant::abandon() {
  end(random_.one_in(2));
  stage_ = Stage::gone;
}

const WorkerEntry* Tenant::entry_here() const {
  const WorkerEntry* entry = computer_->in_force().worker(name_);
  const bool is_here =
      entry != nullptr && !entry->retired && entry->machine == computer_->machine();
  return is_here ? entry : nullptr;
}

std::optional<Result<>> Tenant::apply(const ApplicationForm& form) {
  if (!computer_->view() || !computer_->state_file) return std::nullopt;
  if (application_ && board_ == computer_->state_file && computer_->now() < application_->until()) {
    std::optional<Result<>> ruling = application_->take_ruling();
    if (ruling) application_.reset();
    if (ruling && !*ruling) computer_->timeline.trace("{}: {}", name_, ruling->error().detail);
    return ruling;
  }
  board_ = computer_->state_file;
  const Desks desks{board_->base(), computer_->view()->header->geometry.state};
  application_ = Application::post(desks.header().applications, form, computer_->now());
  computer_->wake_agent();
  return std::nullopt;
}

std::string Tenant::describe() const {
  const Latch<Permit>* permit =
      computer_->view() ? computer_->view()->permit(column_of(opens_as_)) : nullptr;
  return fmt::format("{} on c{} stays in stage {} as {:#x}, with a permit for {:#x}", name_,
                     computer_->index(), static_cast<int>(stage_), opens_as_,
                     permit != nullptr ? permit->load().incarnation : 0);
}

void Tenant::open() {
  const WorkerEntry* entry = entry_here();
  if (stage_ == Stage::opening && (entry == nullptr || entry->public_id() != opens_as_))
    return end(false);
  if (entry == nullptr) {
    apply({takes_over_ ? Wish::take_over : Wish::join, FixedText<64>(name_)});
    return;
  }
  application_.reset();
  if (stage_ == Stage::joining) {
    const Latch<Permit>* permit =
        computer_->view() ? computer_->view()->permit(entry->id) : nullptr;
    // As in `open`, which leaves the last owner's mailbox unlocked, so that it can go.
    if (permit == nullptr || !(permit->load().hosted || permit->load().is_held)) return;
    if (computer_->locks.contains(entry->id)) return;
    process_ = std::make_unique<WorkerProcess>(*computer_, entry->id);
    opens_as_ = entry->public_id();
    stage_ = Stage::opening;
  }
  if (const auto file = computer_->mailbox_files.find(entry->id);
      takes_over_ && file != computer_->mailbox_files.end() && file->second->size() != 0)
    reinterpret_cast<MailboxHeader*>(file->second->base())->takes_over.store(entry->moves);
  annals_.careers.shows_life(opens_as_, computer_->timeline.now());
  if (!process_->try_open()) return;
  if (endpoint().public_id() != opens_as_) return end(false);
  stage_ = Stage::open;
  takes_over_ = false;
  unsaved_ = {};
  id_ = opens_as_;
  computer_->timeline.trace("{} opens on c{} as {:#x}, {:#x}", name_, computer_->index(), opens_as_,
                            endpoint().incarnation());
  annals_.opened(name_, endpoint(), process_->view().permit(entry->id)->load().stay,
                 computer_->index());
  annals_.careers.opened(endpoint(), *computer_);
  on_open(*this);
}

Result<MessageId> Tenant::send(WorkerId receiver) {
  annals_.careers.follow_row(endpoint(), process_->view().column_count());
  const MessageId payload{opens_as_, receiver, endpoint().incarnation()};
  Result<MessageId> sent =
      endpoint().try_send(receiver, std::as_bytes(std::span(&payload, 1)), computer_->now());
  if (sent) {
    annals_.sent(*sent);
    annals_.careers.sent(endpoint(), *sent);
  }
  process_->ring_if_needed();
  return sent;
}

void Tenant::read() {
  while (const Result<Message> message = process_->receive()) {
    annals_.received(*message, endpoint());
    if (pauses_with_next != 0) {
      reads_from = std::exchange(pauses_with_next, 0);
      return;
    }
    if (!is_quiet && random_.one_in(3)) std::ignore = send(message->sender);
  }
}

Freshest Tenant::freshest(WorkerId subject) {
  const ViewReader reader = process_->queries();
  Freshest answer = reader.freshest(column_of(subject), {}, computer_->now());
  make_public(reader.view(), answer, subject);
  for (const Holder& holder : answer.holders) {
    annals_.known(subject, holder.stamp);
    annals_.known(holder.worker, {holder.incarnation, 1});
    annals_.careers.check_claim(holder.worker, holder.incarnation, subject, holder.stamp);
  }
  return answer;
}

Silent Tenant::silent() {
  const ViewReader reader = process_->queries();
  Silent answer = reader.silent(Duration(kSecond), Silence::life, computer_->now());
  make_public(reader.view(), answer);
  annals_.careers.check_silent(answer, reader.view(), kSecond, computer_->timeline.now());
  return answer;
}

Stamp Tenant::knows(WorkerId subject) const {
  return stamp_of(process_->view(), subject, endpoint().knows(column_of(subject)));
}

void Tenant::ask(WorkerId subject) {
  for (const WorkerId knower : {opens_as_, random_.pick(annals_.names()).first}) {
    const Claim claim = process_->queries().knows_publicly(knower, subject, computer_->now());
    annals_.known(subject, claim.stamp);
    annals_.careers.check_claim(knower, claim.incarnation, subject, claim.stamp);
  }
  freshest(subject);
  silent();
}

void Tenant::fetch(WorkerId subject) {
  const View view = process_->view();
  if (!fetch_) {
    const WorkerId column = column_of(subject);
    if (!random_.one_in(10) || column >= view.column_count() || !view.is_member(column) ||
        !view.is_of(subject))
      return;
    fetched_ = subject;
    least_fetched_ = annals_.saved_of(subject);
    fetch_.emplace(*computer_, std::array{column});
  }
  const std::optional<State> state = fetch_->poll();
  if (!state) return;
  fetch_.reset();
  if (view.is_of(fetched_) && is_listed_(fetched_))
    annals_.fetched(fetched_, *state, least_fetched_);
}

void Tenant::work() {
  const Time now = computer_->timeline.now();
  endpoint().show_life(computer_->now());
  annals_.careers.shows_life(opens_as_, now);
  annals_.careers.follow_row(endpoint(), process_->view().column_count());
  if (now >= reads_from) read();
  if (now >= reads_outcomes_from) read_outcomes();
  // Some are long gone.
  const WorkerId other = random_.one_in(4)
                             ? random_.pick(annals_.names()).first
                             : random_.pick(computer_->in_force().workers).public_id();
  if (!is_quiet && random_.one_in(2)) std::ignore = send(other);
  ask(other);
  fetch(other);
  if (unsaved_.known() && endpoint().state().is_copied(unsaved_))
    annals_.saved(opens_as_, std::exchange(unsaved_, {}), published_at_);
  if (publishes_ && !unsaved_.known() && random_.one_in(30)) {
    unsaved_ =
        endpoint().publish(std::as_bytes(std::span(&opens_as_, 1)), computer_->now()).value();
    published_at_ = now;
  }
  process_->ring_if_needed();
}

void Tenant::step() {
  if (!computer_->station.powered) return;
  if (stage_ <= Stage::opening) return open();
  if (stage_ == Stage::gone) return;
  if (!computer_->view() || process_->view().header != computer_->view()->header) return end(false);
  if (stage_ == Stage::open) return endpoint().evicted() ? end(false) : work();
  const auto ruling = apply({.wish = Wish::retire,
                             .name = FixedText<64>(name_),
                             .incarnation = endpoint().incarnation(),
                             .worker = opens_as_});
  if (ruling && (*ruling || ruling->error().code != Errc::no_agent)) end(false);
}

}  // namespace hearsay::sim
