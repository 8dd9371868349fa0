// Sending, requests, receiving and settling.
#include "c/answer.hpp"
#include "c/boundary.hpp"
#include "c/convert.hpp"

using namespace hearsay;
using namespace hearsay::c;

namespace {

Result<MessageId> timed_out_if_full(Result<MessageId> sent) {
  if (!sent && sent.error().code == Errc::no_room) sent = fail(Errc::timed_out);
  return sent;
}

// One that does not wait must claim no room, even for a binding whose waits are made of slices.
Result<MessageId> send_within(Worker& worker, WorkerId peer, Bytes payload, int64_t timeout_ns,
                              const SendOptions& options) {
  if (timeout_ns != 0) return worker.send(peer, payload, deadline(timeout_ns), options);
  return timed_out_if_full(worker.try_send(peer, payload, options));
}

Result<SendOptions> send_options_of(const hearsay_send_options* given) {
  if (given == nullptr) return {};
  if (given->size < sizeof *given)
    return fail(Errc::invalid_argument, "the options' size is not that of hearsay_send_options");
  const Bytes later = bytes(given, given->size).subspan(sizeof *given);
  if (std::ranges::count(later, std::byte{}) != std::ssize(later) ||
      given->flags > (HEARSAY_SEND_EXPIRING | HEARSAY_SEND_URGENT | HEARSAY_SEND_EXPIRING_AT))
    return fail(Errc::invalid_argument, "an option is set that this version does not know");
  Deadline expires = kNever;
  if ((given->flags & HEARSAY_SEND_EXPIRING) != 0) expires = deadline(given->lifetime_ns);
  if ((given->flags & HEARSAY_SEND_EXPIRING_AT) != 0 && given->lifetime_ns >= 0)
    expires = Deadline(Duration(given->lifetime_ns));
  return SendOptions{
      .expires = expires, .tag = given->tag, .urgent = (given->flags & HEARSAY_SEND_URGENT) != 0};
}

hearsay_send_options expiring_in(int64_t lifetime_ns) {
  return {sizeof(hearsay_send_options), HEARSAY_SEND_EXPIRING, lifetime_ns};
}

template <class Call>
hearsay_code guard_from(hearsay_from from, Call call) {
  if (static_cast<unsigned>(from) > HEARSAY_FROM_URGENT)
    return guard(
        []() -> Result<> { return fail(Errc::invalid_argument, "from is not a hearsay_from"); });
  return guard([&] { return call(static_cast<From>(from)); });
}

// A reply is given once, so nothing may fail after it is taken.
template <class Take>
hearsay_code give_reply(const hearsay_reply** out, Take take) {
  return guard([&] {
    Answer memory;
    std::vector<std::byte>& payload = memory.keep(std::vector<std::byte>());
    std::unique_ptr<hearsay_reply, decltype(&hearsay_free)> answer(memory.release(hearsay_reply{}),
                                                                   hearsay_free);
    return take().map([&](Reply&& reply) {
      payload = std::move(reply.payload);
      *answer = {payload.data(), payload.size(), to_c(reply.stamp)};
      *out = answer.release();
    });
  });
}

}  // namespace

hearsay_code hearsay_worker_try_send(hearsay_worker* worker, hearsay_worker_id peer,
                                     const void* payload, size_t size, hearsay_message_id* id) {
  return guard([&] { return store(object(worker)->try_send(peer, bytes(payload, size)), id); });
}

hearsay_code hearsay_worker_send(hearsay_worker* worker, hearsay_worker_id peer,
                                 const void* payload, size_t size, int64_t timeout_ns,
                                 hearsay_message_id* id) {
  return guard([&] {
    return store(send_within(*object(worker), peer, bytes(payload, size), timeout_ns, {}), id);
  });
}

hearsay_code hearsay_worker_try_send_with(hearsay_worker* worker, hearsay_worker_id peer,
                                          const void* payload, size_t size,
                                          const hearsay_send_options* options,
                                          hearsay_message_id* id) {
  return guard([&] {
    return send_options_of(options).and_then([&](const SendOptions& how) {
      return store(object(worker)->try_send(peer, bytes(payload, size), how), id);
    });
  });
}

hearsay_code hearsay_worker_send_with(hearsay_worker* worker, hearsay_worker_id peer,
                                      const void* payload, size_t size, int64_t timeout_ns,
                                      const hearsay_send_options* options, hearsay_message_id* id) {
  return guard([&] {
    return send_options_of(options).and_then([&](const SendOptions& how) {
      return store(send_within(*object(worker), peer, bytes(payload, size), timeout_ns, how), id);
    });
  });
}

hearsay_code hearsay_worker_send_expiring(hearsay_worker* worker, hearsay_worker_id peer,
                                          const void* payload, size_t size, int64_t timeout_ns,
                                          int64_t lifetime_ns, hearsay_message_id* id) {
  const hearsay_send_options options = expiring_in(lifetime_ns);
  return hearsay_worker_send_with(worker, peer, payload, size, timeout_ns, &options, id);
}

hearsay_code hearsay_worker_send_to_all_with(hearsay_worker* worker, const hearsay_worker_id* peers,
                                             size_t count, const void* payload, size_t size,
                                             int64_t timeout_ns,
                                             const hearsay_send_options* options,
                                             hearsay_sent* results) {
  std::fill_n(results, count, hearsay_sent{.code = HEARSAY_IO});  // If memory runs out.
  return guard([&]() -> Result<> {
    const Result<SendOptions> how = send_options_of(options);
    if (!how) {
      std::fill_n(results, count, hearsay_sent{.code = HEARSAY_INVALID_ARGUMENT});
      return fail(how.error());
    }
    const auto until = timeout_ns == 0 ? std::nullopt : std::optional(deadline(timeout_ns));
    Result<> first;
    for (auto& id :
         object(worker)->send_to_all({peers, count}, bytes(payload, size), until, *how)) {
      *results++ = id ? hearsay_sent{HEARSAY_OK, to_c(*id)}
                      : hearsay_sent{static_cast<hearsay_code>(id.error().code)};
      if (first && !id) first = fail(std::move(id.error()));
    }
    return first;
  });
}

hearsay_code hearsay_worker_send_to_all(hearsay_worker* worker, const hearsay_worker_id* peers,
                                        size_t count, const void* payload, size_t size,
                                        int64_t timeout_ns, int64_t lifetime_ns,
                                        hearsay_sent* results) {
  const hearsay_send_options options = expiring_in(lifetime_ns);
  return hearsay_worker_send_to_all_with(worker, peers, count, payload, size, timeout_ns, &options,
                                         results);
}

void hearsay_worker_count_refusals(hearsay_worker* worker, uint64_t count) {
  object(worker)->stepwise().count_refusals(count);
}

hearsay_code hearsay_worker_request(hearsay_worker* worker, hearsay_worker_id peer,
                                    const void* payload, size_t size, int64_t timeout_ns,
                                    uint64_t tag, const hearsay_reply** reply) {
  return give_reply(reply, [&] {
    return object(worker)->request(peer, bytes(payload, size), deadline(timeout_ns), tag);
  });
}

hearsay_code hearsay_worker_try_request(hearsay_worker* worker, hearsay_worker_id peer,
                                        const void* payload, size_t size, int64_t timeout_ns,
                                        uint64_t tag, hearsay_message_id* request) {
  return guard([&] {
    return store(object(worker)->try_request(peer, bytes(payload, size), deadline(timeout_ns), tag),
                 request);
  });
}

hearsay_code hearsay_worker_send_request(hearsay_worker* worker, hearsay_worker_id peer,
                                         const void* payload, size_t size, int64_t timeout_ns,
                                         const hearsay_send_options* options,
                                         hearsay_message_id* request) {
  return guard([&] {
    return send_options_of(options).and_then([&](const SendOptions& how) {
      Worker& asker = *object(worker);
      const Bytes question = bytes(payload, size);
      return store(timeout_ns == 0
                       ? timed_out_if_full(asker.try_request(peer, question, how.expires, how.tag))
                       : asker.stepwise().send_request(peer, question, how.expires, how.tag,
                                                       deadline(timeout_ns)),
                   request);
    });
  });
}

hearsay_code hearsay_worker_wait_for_result(hearsay_worker* worker, hearsay_message_id request,
                                            int64_t timeout_ns) {
  return guard([&] {
    return object(worker)->stepwise().wait_for_result(from_c(request), deadline(timeout_ns));
  });
}

hearsay_code hearsay_worker_wait_for_reply(hearsay_worker* worker, hearsay_message_id request,
                                           int64_t timeout_ns, const hearsay_reply** reply) {
  return give_reply(
      reply, [&] { return object(worker)->wait_for_reply(from_c(request), deadline(timeout_ns)); });
}

hearsay_code hearsay_worker_try_take_reply(hearsay_worker* worker, hearsay_message_id request,
                                           const hearsay_reply** reply) {
  return hearsay_worker_wait_for_reply(worker, request, 0, reply);
}

void hearsay_worker_cancel_request(hearsay_worker* worker, hearsay_message_id request) {
  object(worker)->cancel_request(from_c(request));
}

hearsay_code hearsay_worker_next_finished_request(hearsay_worker* worker,
                                                  hearsay_message_id* request) {
  return guard([&] {
    const std::optional<MessageId> next = object(worker)->stepwise().next_finished_request();
    return store(next ? Result<MessageId>(*next) : fail(Errc::empty), request);
  });
}

hearsay_code hearsay_worker_reply(hearsay_worker* worker, hearsay_message_id request,
                                  const void* payload, size_t size, int64_t timeout_ns) {
  return guard([&] {
    return object(worker)->reply(from_c(request), bytes(payload, size), deadline(timeout_ns));
  });
}

hearsay_code hearsay_worker_try_reply(hearsay_worker* worker, hearsay_message_id request,
                                      const void* payload, size_t size) {
  return guard([&] { return object(worker)->try_reply(from_c(request), bytes(payload, size)); });
}

hearsay_code hearsay_worker_try_receive_from(hearsay_worker* worker, hearsay_from from,
                                             hearsay_message* message) {
  return guard_from(
      from, [&](From tracks) { return store(object(worker)->try_receive(tracks), message); });
}

hearsay_code hearsay_worker_try_receive(hearsay_worker* worker, hearsay_message* message) {
  return hearsay_worker_try_receive_from(worker, HEARSAY_FROM_ANY, message);
}

hearsay_code hearsay_worker_receive_from(hearsay_worker* worker, hearsay_from from,
                                         int64_t timeout_ns, hearsay_message* message) {
  return guard_from(from, [&](From tracks) {
    return store(object(worker)->receive(deadline(timeout_ns), tracks), message);
  });
}

hearsay_code hearsay_worker_receive(hearsay_worker* worker, int64_t timeout_ns,
                                    hearsay_message* message) {
  return hearsay_worker_receive_from(worker, HEARSAY_FROM_ANY, timeout_ns, message);
}

hearsay_code hearsay_worker_wait_for_message_from(hearsay_worker* worker, hearsay_from from,
                                                  int64_t timeout_ns) {
  return guard_from(from, [&](From tracks) {
    return object(worker)->stepwise().wait_for_message(deadline(timeout_ns), tracks);
  });
}

hearsay_code hearsay_worker_wait_for_message(hearsay_worker* worker, int64_t timeout_ns) {
  return hearsay_worker_wait_for_message_from(worker, HEARSAY_FROM_ANY, timeout_ns);
}

hearsay_code hearsay_worker_confirm(hearsay_worker* worker, hearsay_message_id id) {
  return guard([&] { return object(worker)->confirm(from_c(id)); });
}

hearsay_code hearsay_worker_reject(hearsay_worker* worker, hearsay_message_id id) {
  return guard([&] { return object(worker)->reject(from_c(id)); });
}

hearsay_code hearsay_worker_reject_all(hearsay_worker* worker) {
  return guard([&] { return object(worker)->reject(); });
}

bool hearsay_worker_has_unsettled_from(hearsay_worker* worker, hearsay_from from) {
  return object(worker)->stepwise().has_unsettled(static_cast<From>(from));
}

bool hearsay_worker_has_unsettled(hearsay_worker* worker) {
  return object(worker)->stepwise().has_unsettled();
}

hearsay_code hearsay_worker_stop_receiving_from(hearsay_worker* worker, hearsay_from from) {
  return guard_from(
      from, [&](From queues) { object(worker)->stop_receiving(Drain::last_on_machine, queues); });
}

hearsay_code hearsay_worker_stop_for_successor_from(hearsay_worker* worker, hearsay_from from) {
  return guard_from(
      from, [&](From queues) { object(worker)->stop_receiving(Drain::for_successor, queues); });
}
