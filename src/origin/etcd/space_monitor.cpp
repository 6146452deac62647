#include "origin/etcd/space_monitor.h"

#include <algorithm>

#include "origin/etcd/etcd_wire.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

using util::json;

constexpr millis space_check_ms = 1000;
/// Spares an etcd that is full of live data, which no recovery can shrink.
constexpr millis failed_recovery_pause_ms = 5000;
constexpr millis call_timeout_ms = 2000;
constexpr millis rewrite_timeout_ms = 60'000;

}  // namespace

space_monitor::space_monitor(io::loop& loop, const cluster::node_settings& settings,
                             http::http_client_options client)
    : members_(settings.etcd.endpoints),
      own_etcd_(!settings.etcd_members.empty()),
      probe_key_(settings.etcd.prefix + settings.owner.cluster_id + "/space-probe"),
      http_(loop, std::move(client)),
      next_check_(loop) {
  set_full(false);
  check();
}

std::string space_monitor::problem() const {
  if (!full_) {
    return "";
  }
  return own_etcd_ ? "etcd is full, so nothing can be published. The origins are freeing its space."
                   : "etcd is full, so nothing can be published. Compact and defragment it, and disarm its "
                     "NOSPACE alarm.";
}

void space_monitor::check() {
  call(chosen_, "/v3/maintenance/status", json::object(), call_timeout_ms,
       [this](const json& status) { on_status(status); });
}

void space_monitor::on_status(const json& status) {
  if (status.is_null()) {
    chosen_ = (chosen_ + 1) % members_.size();
  } else if (util::dump(status.value("errors", json())).find("NOSPACE") != std::string::npos) {
    set_full(true);
    if (own_etcd_) {
      compact(status.value("/header/revision"_json_pointer, json()));
      return;
    }
  } else if (full_) {
    try_a_write();
    return;
  }
  next_check_.once(space_check_ms, [this] { check(); });
}

void space_monitor::compact(const json& revision) {
  call(chosen_, "/v3/kv/compaction", {{"revision", revision}, {"physical", true}}, rewrite_timeout_ms,
       [this](const json&) { defragment(0); });
}

void space_monitor::defragment(std::size_t member) {
  if (member >= members_.size()) {
    call(chosen_, "/v3/maintenance/alarm", {{"action", "GET"}}, call_timeout_ms, [this](const json& list) {
      empty_standby(list.contains("alarms") ? list["alarms"] : json::array());
    });
    return;
  }
  // A frozen member would hold up the others for the whole of the long timeout.
  call(member, "/v3/maintenance/status", json::object(), call_timeout_ms, [this, member](const json& status) {
    if (status.is_null()) {
      defragment(member + 1);
    } else {
      call(member, "/v3/maintenance/defragment", json::object(), rewrite_timeout_ms,
           [this, member](const json&) { defragment(member + 1); });
    }
  });
}

/// A learner raises the alarm as a voter does, but refuses to be defragmented. Its removal ends it, and when
/// it is started again it joins with a copy of the leader's file.
void space_monitor::empty_standby(const json& alarms) {
  call(chosen_, "/v3/cluster/member/list", json::object(), call_timeout_ms, [this, alarms](const json& list) {
    const auto is_full_standby = [&](const listed_member& member) {
      return member.learner && member.peer_url == standby_ &&
             std::ranges::any_of(alarms, [&](const json& each) {
               return each.value("alarm", "") == "NOSPACE" && each.value("memberID", "") == member.id;
             });
    };
    const auto members = read_members(list.contains("members") ? list["members"] : json::array());
    const auto standby = std::ranges::find_if(members, is_full_standby);
    if (standby == members.end()) {
      clear_alarms(alarms);
      return;
    }
    log::info("the standby's etcd member is full, and is to join again empty", {{"member", standby_}});
    call(chosen_, "/v3/cluster/member/remove", {{"ID", standby->id}}, call_timeout_ms,
         [this, alarms](const json&) { clear_alarms(alarms); });
  });
}

void space_monitor::clear_alarms(json alarms) {
  while (!alarms.empty() && alarms.back().value("alarm", "") != "NOSPACE") {
    alarms.erase(alarms.size() - 1);
  }
  if (alarms.empty()) {
    try_a_write();
    return;
  }
  json request = alarms.back();
  alarms.erase(alarms.size() - 1);
  request["action"] = "DEACTIVATE";
  call(chosen_, "/v3/maintenance/alarm", request, call_timeout_ms,
       [this, alarms](const json&) { clear_alarms(alarms); });
}

/// Only a write shows whether there is room now: if there is none, it raises the alarm again.
void space_monitor::try_a_write() {
  http_.send(members_.at(chosen_ % members_.size()),
             transaction_request(encode_transaction({.puts = {{probe_key_, ""}}}, ""), call_timeout_ms),
             [this](const http::client_response& response) {
               set_full(!decode_outcome(response.body).answered());
               next_check_.once(full_ ? failed_recovery_pause_ms : space_check_ms, [this] { check(); });
             });
}

void space_monitor::set_full(bool full) {
  util::gauge("touchline_etcd_full", "1 while etcd refuses writes for lack of space.").Set(full ? 1 : 0);
  if (std::exchange(full_, full) == full) {
    return;
  }
  if (full) {
    log::error("etcd is full", {{"mend", problem()}});
  } else {
    log::info("etcd has room again");
  }
}

void space_monitor::call(std::size_t member, const char* target, const json& body, millis timeout_ms,
                         step next) {
  http_.send(members_.at(member % members_.size()),
             {.verb = "POST", .target = target, .body = util::dump(body), .timeout_ms = timeout_ms},
             [next = std::move(next)](const http::client_response& response) {
               const json answer = util::parse_json(response.body).value_or(nullptr);
               next(response.status == 200 && answer.is_object() ? answer : json());
             });
}

}  // namespace touchline::origin
