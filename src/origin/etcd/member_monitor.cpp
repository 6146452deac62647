#include "origin/etcd/member_monitor.h"

#include <algorithm>

#include "origin/etcd/etcd_wire.h"
#include "origin/etcd/member_disk.h"

namespace touchline::origin {
namespace {

constexpr millis period_ms = 1000;
constexpr millis timeout_ms = 2000;

}  // namespace

member_monitor::member_monitor(io::loop& loop, const cluster::node_settings& settings,
                               http::http_client_options client, std::function<void()> on_own_answer)
    : clock_(loop),
      on_own_answer_(std::move(on_own_answer)),
      read_(encode_transaction({.reads = {{.first = "member-probe"}}}, settings.etcd.prefix)),
      own_url_(settings.etcd.endpoints.at(0)),
      http_(loop, std::move(client)),
      asking_(loop) {
  member_list listed = settings.etcd_members;
  for (const std::string& url : settings.etcd.endpoints) {
    if (settings.etcd_members.empty()) {
      listed.push_back({.name = url, .client_url = url});
    }
  }
  if (const cluster::node_entry& self = settings.roster.nodes(static_cast<int>(settings.self));
      self.has_etcd_member()) {
    own_folder_ = settings.data_dir.parent_path() / self.etcd_member().name();
  }
  set_members(listed);
  ask_all();
  asking_.every(period_ms, [this] { ask_all(); });
}

void member_monitor::set_members(const member_list& listed, std::string learner_url) {
  learner_url_ = std::move(learner_url);
  const std::vector<std::string> urls = std::exchange(urls_, {});
  const std::vector<etcd_member> members = std::exchange(members_, {});
  for (const cluster::etcd_member_address& member : listed) {
    const auto known = std::ranges::find(urls, member.client_url);
    urls_.push_back(member.client_url);
    members_.push_back(known == urls.end() ? etcd_member{.name = member.name}
                                           : members.at(known - urls.begin()));
  }
}

bool member_monitor::own_member_is_joining() const {
  return !own_folder_.empty() && !own_has_answered_ && is_in_use(own_folder_);
}

void member_monitor::ask_all() {
  for (const std::string& url : urls_) {
    ask(url);
  }
}

/// The read is linearizable, so only a member that has caught up with a quorum answers it.
void member_monitor::ask(const std::string& url) {
  const std::uint32_t keys = url == own_url_ && !own_folder_.empty() ? keys_at_start(own_folder_) : 0;
  const bool learns = url == learner_url_;
  http_.send(url, learns ? status_request() : transaction_request(read_, timeout_ms),
             [this, url, keys, learns, sent_ms = clock_.running_ms()](const http::client_response& response) {
               const bool answered =
                   learns ? follows_a_leader(response.body) : decode_outcome(response.body).answered();
               const auto listed = std::ranges::find(urls_, url);
               if (url == own_url_) {
                 own_keys_.Set(answered ? keys : 0);
               }
               if (!answered || listed == urls_.end()) {
                 return;
               }
               std::optional<millis>& answered_ms = members_.at(listed - urls_.begin()).answered_ms;
               answered_ms = std::max(answered_ms.value_or(sent_ms), sent_ms);
               if (url == own_url_) {
                 own_has_answered_ = true;
                 on_own_answer_();
               }
             });
}

}  // namespace touchline::origin
