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
      http_(loop, std::move(client)),
      asking_(loop) {
  for (const cluster::etcd_member_address& member : settings.etcd_members) {
    urls_.push_back(member.client_url);
    members_.push_back({.name = member.name});
  }
  const auto& nodes = settings.roster.nodes();
  own_ = std::ranges::count(nodes.begin(), nodes.begin() + settings.self, cluster::origin,
                            &cluster::node_entry::role);
  if (own_ < members_.size()) {
    own_folder_ = settings.data_dir.parent_path() / members_[own_].name;
  }
  if (members_.empty()) {
    own_ = 0;
    urls_ = settings.etcd.endpoints;
    for (const std::string& url : urls_) {
      members_.push_back({.name = url});
    }
  }
  ask_all();
  asking_.every(period_ms, [this] { ask_all(); });
}

bool member_monitor::own_member_is_joining() const {
  return !own_folder_.empty() && !members_[own_].answered_ms && is_in_use(own_folder_);
}

void member_monitor::ask_all() {
  for (std::size_t member = 0; member < members_.size(); ++member) {
    ask(member);
  }
}

/// The read is linearizable, so only a member that has caught up with a quorum answers it.
void member_monitor::ask(std::size_t member) {
  const std::uint32_t keys = member == own_ && !own_folder_.empty() ? keys_at_start(own_folder_) : 0;
  http_.send(urls_.at(member),
             {.verb = "POST", .target = "/v3/kv/txn", .body = read_, .timeout_ms = timeout_ms},
             [this, member, keys, sent_ms = clock_.running_ms()](const http::client_response& response) {
               if (member == own_ && response.status == 200) {
                 on_own_answer_();
               }
               if (member == own_) {
                 own_keys_.Set(response.status == 200 ? keys : 0);
               }
               if (response.status == 200) {
                 std::optional<millis>& answered_ms = members_.at(member).answered_ms;
                 answered_ms = std::max(answered_ms.value_or(sent_ms), sent_ms);
               }
             });
}

}  // namespace touchline::origin
