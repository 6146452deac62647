#include "origin/etcd/member_monitor.h"

#include <algorithm>

#include "origin/etcd/etcd_wire.h"
#include "origin/etcd/member_disk.h"
#include "util/log.h"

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
  pass_on_recovery();
}

/// As after a restore, which a member that was cut off has missed.
void member_monitor::end_own_member_unless_in(std::uint64_t working_etcd) const try {
  if (const std::uint64_t own = etcd_cluster_id_in(log_folder(own_folder_));
      own != 0 && own != working_etcd) {
    log::warn("this machine's etcd member is ended, since the others have founded etcd anew");
    end_etcd(own_folder_);
  }
} catch (const std::filesystem::filesystem_error& error) {
  log::warn("the log of this machine's etcd member cannot be read", {{"cause", error.what()}});
}

void member_monitor::pass_on_recovery() {
  const std::filesystem::path request = request_file(own_folder_, recovery::follow_survivor);
  std::error_code ignored;
  if (own_folder_.empty() || !std::filesystem::exists(request, ignored)) {
    recovery_seen_ms_.reset();
    return;
  }
  const millis seen_ms = recovery_seen_ms_.value_or(clock_.running_ms());
  recovery_seen_ms_ = seen_ms;
  for (std::size_t index = 0; index < urls_.size(); ++index) {
    if (urls_[index] != learner_url_ && members_[index].answered_ms >= seen_ms) {
      std::filesystem::remove(request, ignored);  // a working etcd overrules it
      recovery_seen_ms_.reset();
      return;
    }
  }
  if (clock_.running_ms() - seen_ms > timeout_ms) {
    end_etcd(own_folder_);
  }
}

/// The read is linearizable, so only a member that has caught up with a quorum answers it.
void member_monitor::ask(const std::string& url) {
  const std::uint32_t keys = url == own_url_ && !own_folder_.empty() ? keys_at_start(own_folder_) : 0;
  const bool learns = url == learner_url_;
  http_.send(
      url, learns ? status_request() : transaction_request(read_, timeout_ms),
      [this, url, keys, learns, sent_ms = clock_.running_ms()](const http::client_response& response) {
        const bool answered =
            learns ? follows_a_leader(response.body) : decode_outcome(response.body).answered();
        const auto listed = std::ranges::find(urls_, url);
        if (url == own_url_) {
          own_keys_.Set(answered ? keys : 0);
          own_answers_ = answered && !learns;  // a learner goes on naming a leader that has gone
        } else if (answered && !learns && !own_answers_ && !own_folder_.empty() && is_in_use(own_folder_)) {
          end_own_member_unless_in(etcd_cluster_id_of(response.body));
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
