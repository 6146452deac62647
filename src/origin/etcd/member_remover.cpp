#include "origin/etcd/member_remover.h"

#include <algorithm>

#include "origin/etcd/etcd_wire.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis retry_ms = 1000;

}  // namespace

member_remover::member_remover(io::loop& loop, http::http_client_options client,
                               std::function<void()> on_gone)
    : on_gone_(std::move(on_gone)), http_(loop, std::move(client)), next_try_(loop) {}

void member_remover::remove(const member_list& removed, member_list voters) {
  voters_ = std::move(voters);
  for (const cluster::etcd_member_address& member : removed) {
    if (known_.insert(member.name).second) {
      leaving_.push_back(member);
      next_try_.once(0, [this] { list(); });
    }
  }
}

void member_remover::list() {
  if (leaving_.empty()) {
    return;
  }
  next_try_.once(retry_ms, [this] { list(); });
  const std::string url = voters_.at(turn_++ % voters_.size()).client_url;
  http_.send(url, {.verb = "POST", .target = "/v3/cluster/member/list", .body = "{}"},
             [this, url](const http::client_response& response) {
               const util::json answer = util::parse_json(response.body).value_or(nullptr);
               if (response.status == 200 && answer.contains("members")) {
                 on_list(url, answer.at("members"));
               }
             });
}

void member_remover::on_list(const std::string& url, const util::json& members) {
  const auto is_gone = [&members](const cluster::etcd_member_address& member) {
    return std::ranges::count(members, member.peer_url, peer_url_of) == 0;
  };
  if (std::erase_if(leaving_, is_gone) > 0) {
    on_gone_();
  }
  if (!leaving_.empty()) {
    log::info("the etcd member of a removed origin is taken out", {{"member", leaving_.front().name}});
    const util::json& found = *std::ranges::find(members, leaving_.front().peer_url, peer_url_of);
    http_.send(url,
               {.verb = "POST",
                .target = "/v3/cluster/member/remove",
                .body = util::dump({{"ID", found.value("ID", "")}})},
               [](const http::client_response& /*response*/) {});
  }
}

}  // namespace touchline::origin
