#include "ctl/key_rotation.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "cluster/config/certificates.h"
#include "cluster/config/host_certificates.h"
#include "cluster/config/host_keys.h"
#include "cluster/config/keys.h"
#include "ctl/rotation_checks.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::ctl {
namespace {

namespace fs = std::filesystem;
using util::json;

void copy(const fs::path& from, const fs::path& to) {
  util::write_file(to, util::read_file(from));
}

/// A token travels in a header, and is pasted into the control room.
void require_sendable(const std::string& token) {
  constexpr std::size_t max_bytes = 4096;
  if (token.size() > max_bytes || !std::ranges::all_of(token, absl::ascii_isgraph)) {
    throw std::runtime_error(
        fmt::format("a token must be one line of at most {} visible ASCII characters, with no space, such as "
                    "'openssl rand -hex 32' prints",
                    max_bytes));
  }
}

class rotation {
 public:
  rotation(fs::path cluster_json, rotation_request request)
      : cluster_json_(std::move(cluster_json)),
        request_(std::move(request)),
        lock_(cluster::lock_keys(read_cluster_file(cluster_json_).settings_file)),
        cluster_(read_cluster_file(cluster_json_)),
        settings_(cluster::read_settings_file(cluster_.settings_file)),
        keys_dir_(settings_.resolve(settings_.keys_dir)),
        staging_(settings_.resolve("next-" + request_.secret)),
        secrets_(cluster::read_operators_secrets(keys_dir_)),
        state_(secrets_.rotation_of(request_.secret)) {}

  void run() {
    note_removed_nodes(cluster_);
    if (fs::exists(unfinished())) {
      const bool repeats_it = util::read_file(unfinished()) == step_and_generation();
      write_copies();
      if (repeats_it) {
        return;
      }
      cluster_ = read_cluster_file(cluster_json_);
    }
    require_step_is_next();
    if (!request_.force) {
      require_newest_keys(cluster_, secrets_.generation());
    }
    if (request_.step != rotation_step::start && !request_.force) {
      require_step_is_safe();
    }
    if (request_.secret == etcd_authority) {
      rotate_etcd();
    } else if (request_.secret == https_authority) {
      rotate_https();
    } else {
      rotate_secret();
    }
    secrets_.set_rotation(request_.secret, request_.step == rotation_step::finish ? json() : state_);
    util::write_file(unfinished(), step_and_generation());
    secrets_.write();
    if (request_.step == rotation_step::finish) {
      fs::remove_all(staging_);
    }
    write_copies();
    if (lasts_a_match(request_.secret) && request_.step == rotation_step::switch_over && !request_.force) {
      note_open_matches_if_switched();
    }
  }

 private:
  /// Names a step from just before it is recorded until all that follows from it has been written.
  [[nodiscard]] fs::path unfinished() const { return settings_.resolve("rotation.unfinished"); }

  [[nodiscard]] std::string step_and_generation() const {
    return fmt::format("{} {} {}\n", request_.secret, static_cast<int>(request_.step), secrets_.generation());
  }

  void write_copies() const {
    if (fs::exists(cluster::host_keys_folder(settings_))) {
      cluster::write_host_keys(settings_);
    }
    cluster::write_authorities_for_commands(settings_);
    update_cluster_json();
    fs::remove(unfinished());
  }

  /// --force skips them all, so the check that advises it for nodes that are down comes last.
  void require_step_is_safe() {
    if (request_.step == rotation_step::finish && lasts_a_match(request_.secret)) {
      require_old_sessions_closed();
    }
    if (request_.secret == etcd_authority) {
      const cluster::etcd_access live = cluster::own_etcd_files(keys_dir_);
      const cluster::etcd_access next = cluster::own_etcd_files(staging_);
      const std::string& trusted = request_.step == rotation_step::finish ? next.ca_file : live.ca_file;
      require_members_restarted(cluster_, cluster::fingerprint_of(live),
                                {http::make_tls_client(trusted, next.certificate_file, next.key_file)});
      require_origins_restarted(cluster_, secrets_.generation());
    }
    require_generation(cluster_, secrets_.generation());
  }

  void require_step_is_next() const {
    std::pair next(rotation_step::start, "start");
    if (state_.contains("next")) {
      next = {rotation_step::switch_over, "switch"};
    } else if (state_.contains("previous")) {
      next = {rotation_step::finish, "finish"};
    }
    if (request_.step != next.first) {
      throw std::runtime_error(fmt::format("the next step for {} is '{}'", request_.secret, next.second));
    }
  }

  void rotate_secret() {
    if (request_.step == rotation_step::start) {
      state_ = {{"next", request_.value.empty() ? cluster::secrets_file::random_secret() : request_.value}};
    } else if (request_.step == rotation_step::switch_over) {
      const std::string next = state_.at("next");
      state_ = {{"previous", secrets_.text(request_.secret)}};
      secrets_.set_secret(request_.secret, next);
    } else if (request_.secret == "wrapping_key") {
      secrets_.keep_for_unwrapping(state_.at("previous"));
    }
  }

  /// A node uses the old key until the switch reaches it. So the matches to wait for are those
  /// that are open when every node is first seen to have the switch.
  void note_open_matches_if_switched() {
    try {
      if (has_generation(cluster_, secrets_.generation())) {
        state_["open_matches"] = open_matches(cluster_);
        secrets_.amend_rotation(request_.secret, state_);
        secrets_.write();
      }
    } catch (const std::runtime_error& error) {  // the switch stands, and `finish` notes them
      log::warn("cannot list the open matches", {{"cause", error.what()}});
    }
  }

  void require_old_sessions_closed() {
    const std::vector<std::string> open = open_matches(cluster_);
    if (!state_.contains("open_matches")) {
      note_open_matches_if_switched();
    }
    for (const std::string& match : open) {
      const bool is_replay_bill = match.find('~') != std::string::npos;  // it stays open for a month
      if (!is_replay_bill && std::ranges::count(state_.value("open_matches", json(open)), json(match)) > 0) {
        throw std::runtime_error(
            fmt::format("viewers of '{}' may need the old key; finish an hour after it ends, or "
                        "give --force to make them join again",
                        match));
      }
    }
  }

  /// An authority's new files wait in the staging folder, and its state only says which step is next.
  void advance_state() { state_ = {{request_.step == rotation_step::start ? "next" : "previous", ""}}; }

  void rotate_etcd() {
    const cluster::etcd_access live = cluster::own_etcd_files(keys_dir_);
    const cluster::etcd_access next = cluster::own_etcd_files(staging_);
    if (!settings_.etcd.endpoints.empty()) {
      throw std::runtime_error("this cluster uses an etcd of your own; renew its certificates there");
    }
    if (request_.step == rotation_step::start) {
      cluster::issue_etcd_files(staging_, cluster::etcd_hosts(settings_));
      util::write_file(live.ca_file, util::read_file(live.ca_file) + util::read_file(next.ca_file));
    } else if (request_.step == rotation_step::switch_over) {
      copy(next.key_file, live.key_file);
      copy(next.certificate_file, live.certificate_file);
      const fs::path authority = cluster::etcd_authority_file(keys_dir_);
      fs::remove(authority);
      if (const fs::path staged = cluster::etcd_authority_file(staging_);
          fs::exists(staged)) {  // 0.5.0 kept none
        util::write_file(authority, util::read_file(staged));
      }
      cluster::fit_etcd_certificate(settings_);
    } else {
      copy(next.ca_file, live.ca_file);
    }
    advance_state();
  }

  [[nodiscard]] std::vector<std::string> under_own_authority() const {
    std::vector<std::string> names;
    for (const cluster::node_section& node : settings_.nodes) {
      if (cluster::uses_own_authority(settings_, node)) {
        names.push_back(node.name);
      }
    }
    return names;
  }

  void rotate_https() {
    const cluster::certificate_paths live = cluster::own_authority(settings_);
    const cluster::certificate_paths next{staging_ / "ca.pem", staging_ / "ca-key.pem"};
    if (!fs::exists(live.certificate_file)) {
      throw std::runtime_error("this cluster has no authority of its own; replace your certificate's files");
    }
    if (request_.step == rotation_step::start) {
      const cluster::certified_key made = cluster::make_authority();
      cluster::make_keys_folder(staging_);
      util::write_file(next.key_file, made.key);
      util::write_file(next.certificate_file, made.certificate);
      util::write_file(live.certificate_file, util::read_file(live.certificate_file) + made.certificate);
    } else if (request_.step == rotation_step::switch_over) {
      copy(next.key_file, live.key_file);
      // The first certificate in the file is the one that signs.
      util::write_file(live.certificate_file,
                       util::read_file(next.certificate_file) + util::read_file(live.certificate_file));
      cluster::issue_host_certificates(settings_, cluster::existing::replace);
    } else {
      if (!request_.force) {
        require_tls(cluster_, under_own_authority(), {http::make_tls_client(next.certificate_file)});
      }
      copy(next.certificate_file, live.certificate_file);
    }
    advance_state();
  }

  /// As JSON, so that all else in the file stays as it is.
  void update_cluster_json() const {
    json stored = json::parse(util::read_file(cluster_json_));
    for (const char* name : {"publisher_token", "operator_token", "monitor_token", "member_secret"}) {
      stored[name] = secrets_.text(name);
    }
    util::write_file(cluster_json_, stored.dump(1) + "\n");
  }

  fs::path cluster_json_;
  rotation_request request_;
  util::file_lock lock_;
  cluster_file cluster_;
  cluster::settings_file settings_;
  fs::path keys_dir_;
  fs::path staging_;
  cluster::secrets_file secrets_;
  json state_;
};

}  // namespace

void rotate(const fs::path& cluster_json, const rotation_request& request) {
  if (request.secret.ends_with("_token")) {
    require_sendable(request.value);
  }
  rotation(cluster_json, request).run();
}

}  // namespace touchline::ctl
