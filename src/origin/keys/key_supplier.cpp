#include "origin/keys/key_supplier.h"

#include <fmt/format.h>

#include "cluster/key_wrap.h"
#include "media/cenc/cbcs.h"
#include "media/cenc/cpix.h"
#include "media/cenc/drm_systems.h"
#include "media/unsupported.h"
#include "model/key_schedule.h"
#include "util/bytes.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

namespace cenc = media::cenc;

constexpr millis key_retry_ms = 5000;
/// By then its match has ended, or another origin has supplied the key.
constexpr millis attempt_life_ms = 600'000;

prometheus::Counter& service_calls(const char* result) {
  return util::counter("touchline_key_service_requests_total", "Requests to key services, by their result.",
                       {{"result", result}});
}

struct service_result {
  cenc::cpix_answer answer;
  std::string failure;
};

service_result ask(const key_service_call& service, const std::string& url,
                   const cenc::cpix_question& asked) {
  try {
    return {cenc::read_cpix(service(url, cenc::write_cpix(asked)), asked)};
  } catch (const media::unsupported& cause) {
    return {.failure = fmt::format("The key service's answer cannot be used: {}.", cause.what())};
  } catch (const std::runtime_error& cause) {
    return {.failure = fmt::format("The key service gave no key: {}.", cause.what())};
  }
}

/// Some services take only a UUID of version 4 (RFC 9562).
std::string random_key_id() {
  std::string id = util::random_bytes(cenc::block_bytes);
  id[6] = static_cast<char>((id[6] & 0x0f) | 0x40);
  id[8] = static_cast<char>((id[8] & 0x3f) | 0x80);
  return id;
}

}  // namespace

key_supplier::key_supplier(const util::scheduler& clock, const cluster::keys& secrets, offload network,
                           key_service_call service)
    : clock_(clock), secrets_(secrets), network_(std::move(network)), service_(std::move(service)) {
  service_calls("ok");
  service_calls("failed");
}

void key_supplier::fetch(const model::match_info& match, segment_number segment,
                         std::function<void(fetched_key)> done) {
  const model::protection& protection = match.choices().protection();
  cenc::cpix_question asked{
      .content_id = protection.content_id().empty() ? match.name() : protection.content_id(),
      .key_id = random_key_id(),
      .iv = util::random_bytes(cenc::block_bytes),
      .systems = {protection.drm_systems().begin(), protection.drm_systems().end()},
      .period = protection.rotate_s() != 0 ? std::optional(segment) : std::nullopt};
  compute(
      network_,
      [service = service_, url = protection.cpix_url(), asked = std::move(asked)] {
        return ask(service, url, asked);
      },
      [this, name = match.name(), done = std::move(done)](service_result result) {
        if (secrets_.wrapping_keys.empty()) {
          result.failure = "This origin has no wrapping key.";
        }
        service_calls(result.failure.empty() ? "ok" : "failed").Increment();
        if (!result.failure.empty()) {
          log::warn("no content key was fetched", {{"match", name}, {"cause", result.failure}});
          done({.failure = std::move(result.failure)});
          return;
        }
        result.answer.described.set_wrapped(cluster::wrap_key(secrets_, result.answer.key));
        done({std::move(result.answer.described)});
      });
}

std::optional<model::content_key> key_supplier::offer(const model::match_info& match,
                                                      const model::content_key& current,
                                                      segment_number segment) {
  if (!model::makes_own_keys(match.choices())) {
    // A service may give the same key again, which is of use only if it can no longer be unwrapped here.
    return offer_fetched(match, can_unwrap(current) ? current.id() : "", segment);
  }
  if (secrets_.wrapping_keys.empty()) {
    return std::nullopt;
  }
  model::content_key key;
  key.set_id(random_key_id());
  key.set_iv(util::random_bytes(cenc::block_bytes));
  key.set_wrapped(cluster::wrap_key(secrets_, util::random_bytes(cenc::block_bytes)));
  *key.add_signals() = cenc::signal_of(cenc::clear_key, key.id());
  return key;
}

std::optional<model::content_key> key_supplier::offer_fetched(const model::match_info& match,
                                                              const std::string& after_id,
                                                              segment_number segment) {
  std::erase_if(attempts_, [this](const auto& each) {
    return each.second.ended_ms && clock_.now_ms() - *each.second.ended_ms > attempt_life_ms;
  });
  if (const auto found = attempts_.find(match.id()); found != attempts_.end()) {
    const attempt& last = found->second;
    if (last.key && last.after_id == after_id) {
      return last.key;
    }
    if (!last.ended_ms || (!last.key && clock_.now_ms() - *last.ended_ms < key_retry_ms)) {
      return std::nullopt;
    }
  }
  attempts_[match.id()] = {after_id};
  fetch(match, segment, [this, id = match.id(), name = match.name()](fetched_key result) {
    attempt& made = attempts_.at(id);
    made.ended_ms = clock_.now_ms();
    if (result.key && result.key->id() == made.after_id) {
      log::warn("the key service gave the key that is in use, so it does not rotate", {{"match", name}});
    } else {
      made.key = std::move(result.key);
    }
  });
  return std::nullopt;
}

bool key_supplier::can_unwrap(const model::content_key& key) const {
  return cluster::unwrap_key(secrets_, key.wrapped()).has_value();
}

}  // namespace touchline::origin
