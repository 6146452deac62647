#include "origin/controller/cluster_routes.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "admin/routes.h"
#include "auth/member_token.h"
#include "cluster/lasting_decisions.h"
#include "cluster/map_json.h"
#include "cluster/revocations.h"
#include "http/http_client.h"
#include "model/session_text.h"
#include "origin/controller/cluster_controller.h"
#include "origin/controller/earlier_removals.h"
#include "origin/controller/origin_edits.h"
#include "origin/write_order.h"
#include "sessions/model/shard_layout.h"
#include "util/bytes.h"

namespace touchline::origin {
namespace {

constexpr std::string_view root_path = "/v1/cluster";
/// For a change that does not say what it follows. After this long, its sender may have gone on elsewhere.
constexpr millis max_unordered_wait_ms = 500;

/// From /{machines|sites}/NAME/{drain|undrain|remove}.
cluster_controller::edit parse_command(std::string_view path, const intact_test& is_intact,
                                       const silence_of& silence_ms) {
  static const std::map<std::string_view, map_scope> scopes{{"machines", map_scope::machine},
                                                            {"sites", map_scope::site}};
  static const std::map<std::string_view, map_command> commands{
      {"drain", map_command::drain},
      {"drain-for-restart", map_command::drain_for_restart},
      {"undrain", map_command::undrain},
      {"remove", map_command::remove}};
  const admin::path_parts parts = admin::split_path(path);
  if (parts.size() != 3 || !scopes.contains(parts[0]) || !commands.contains(parts[2])) {
    return nullptr;
  }
  return [scope = scopes.at(parts[0]), name = std::string(parts[1]), command = commands.at(parts[2]),
          is_intact, silence_ms](cluster::cluster_map& map, std::uint64_t follows) {
    return scope == map_scope::machine && is_origin(map, name)
               ? apply_origin_command(map, command, name, silence_ms)
               : apply_command(map, command, scope, name, follows, is_intact);
  };
}

/// From {"sub": …}, {"subs": […]} or {"id": …}, in order and each once. Empty if the body is none of them, or
/// any is unusable.
std::vector<member_id> members_named_in(const util::json& body, std::string_view cluster_id) {
  if (body.size() == 1 && body.contains("id") && body["id"].is_string()) {
    const std::optional<member_id> id = parse_member(body["id"].get<std::string>());
    return id ? std::vector{*id} : std::vector<member_id>();
  }
  if (!body.is_object() || body.contains("sub") == body.contains("subs")) {
    return {};
  }
  const util::json subs = body.contains("sub") ? util::json::array({body["sub"]}) : body["subs"];
  if (!subs.is_array() || subs.size() > cluster::max_page_entries) {
    return {};
  }
  std::set<member_id> members;
  for (const util::json& sub : subs) {
    const std::optional<member_id> member = auth::member_named_in({{"sub", sub}}, cluster_id);
    if (!member) {
      return {};
    }
    members.insert(*member);
  }
  return {members.begin(), members.end()};
}

/// For Prometheus's `http_sd_configs`. A dead node stays listed, so that its alert fires.
util::json prometheus_targets(const cluster::cluster_map& map) {
  const util::json described = cluster::to_json(map);
  util::json groups = util::json::array();
  for (const util::json& node : described.at("nodes")) {
    if (node.at("state") != "removed") {
      const std::string origin = http::split_url(node.at("url").get<std::string>()).origin;
      groups.push_back({{"targets", {origin.substr(origin.rfind('/') + 1)}},
                        {"labels",
                         {{"node", node.at("name")},
                          {"role", node.at("role")},
                          {"site", node.at("site").is_null() ? "" : node.at("site")}}}});
      if (node.at("state") == "draining") {
        groups.back()["labels"]["drained"] = "true";
      }
    }
  }
  return groups;
}

}  // namespace

class cluster_routes::state {
 public:
  state(const cluster::node_context& node, etcd& store, const feed::feed_publisher& sites, reviser revise,
        intact_test is_intact, std::function<bool()> hears_most_origins)
      : node_(node),
        sites_(sites),
        is_intact_(std::move(is_intact)),
        controller_(
            node.loop, store, node.view, std::bind_front(&state::silence_ms, this),
            [this, revise = std::move(revise)](cluster::cluster_map& next) {
              const bool revised = revise(next);
              return keep_removals(next, node_.view, is_intact_, node_.time.now_ms().value_or(0)) || revised;
            },
            std::move(hears_most_origins)) {}

  void handle(const http::request& request, std::string_view path, const http::response_handle& reply) {
    const cluster::keys& secrets = node_.settings.secrets;
    if (request.verb == http::method::get
            ? !admin::authorise_read(request, reply, secrets)
            : !admin::authorise(request, reply, secrets.operator_token, "operator")) {
      return;
    }
    if (request.verb == http::method::get && path.empty()) {
      controller_.confirm(answer_with_map(reply));
    } else if (request.verb == http::method::get && path == "/targets") {
      controller_.confirm([this, reply](const std::optional<map_refusal>& refusal) {
        refusal ? reply.problem(refusal->status, refusal->detail)
                : reply.json(200, util::dump(prometheus_targets(node_.view.map())));
      });
    } else if (request.verb == http::method::put && path == "/roster") {
      take_roster(request, reply);
    } else if (request.verb == http::method::post &&
               (path == "/members/revoke" || path == "/members/restore")) {
      revise_members(request, path == "/members/revoke", reply);
    } else if (request.verb == http::method::post && path == "/members/erase") {
      list_erasure(request, reply);
    } else if (cluster_controller::edit command =
                   parse_command(path, is_intact_, std::bind_front(&state::silence_ms, this));
               command && request.verb == http::method::post) {
      submit(std::move(command), request, reply);
    } else {
      reply.problem(404,
                    "There is no such route. Use GET /v1/cluster, PUT /v1/cluster/roster, POST "
                    "/v1/cluster/members/{revoke|restore|erase}, or POST "
                    "/v1/cluster/{machines|sites}/NAME/{drain|undrain|remove}.");
    }
  }

 private:
  [[nodiscard]] std::optional<millis> silence_ms(node_id id) const {
    const std::optional<millis> heard_ms =
        id == node_.view.self() ? node_.loop.now_ms() : sites_.last_heard_ms(id);
    return heard_ms ? std::optional(node_.loop.now_ms() - *heard_ms) : std::nullopt;
  }

  void describe(const http::response_handle& reply, const util::json* details) const {
    if (node_.view.map().epoch() == 0) {
      reply.problem(503, "This origin has not read the map yet. Ask another.");
      return;
    }
    util::json document = cluster::to_json(node_.view.map());
    document["short_shards"] = sessions::short_shards(node_.view.map());
    const sessions::shard_layout layout(node_.view.map());
    for (node_id id = 0; node_.view.knows(id); ++id) {
      if (layout.is_stranded(id)) {
        document["nodes"][id]["stranded"] = sessions::is_spare(node_.view.map(), id) ? "spare" : "needed";
      }
      const std::optional<millis> silent_ms = silence_ms(id);
      document["nodes"][id]["heard_ms_ago"] = silent_ms ? util::json(*silent_ms) : util::json();
    }
    if (details != nullptr) {
      document.update(*details);
    }
    reply.json(200, util::dump(document));
  }

  [[nodiscard]] std::function<void(const std::optional<map_refusal>&)> answer_with_map(
      const http::response_handle& reply, const std::shared_ptr<util::json>& details = {}) const {
    return [this, reply, details](const std::optional<map_refusal>& refusal) {
      refusal ? reply.problem(refusal->status, refusal->detail) : describe(reply, details.get());
    };
  }

  void take_roster(const http::request& request, const http::response_handle& reply) {
    std::optional<cluster::cluster_map> roster =
        cluster::roster_from_json(util::parse_json(request.body).value_or(util::json()));
    if (!roster) {
      reply.problem(400, "The body must list `sites` and `nodes` as GET /v1/cluster does, each name once.");
      return;
    }
    submit(
        [roster = std::move(*roster)](cluster::cluster_map& map, std::uint64_t follows) {
          return apply_roster(map, roster, follows);
        },
        request, reply);
  }

  void revise_members(const http::request& request, bool revoked, const http::response_handle& reply) {
    const util::json body = util::parse_json(request.body).value_or(nullptr);
    std::vector<member_id> members = members_named_in(body, node_.settings.owner.cluster_id);
    if (members.empty()) {
      reply.problem(400,
                    fmt::format(R"(The body must name the member as their tokens do, {{"sub": "alice"}}, or )"
                                R"(up to {} members, {{"subs": ["alice", "bob"]}}.)",
                                cluster::max_page_entries));
      return;
    }
    const auto details = std::make_shared<util::json>();
    submit(
        [this, members = std::move(members), is_list = body.contains("subs"), revoked, details](
            cluster::cluster_map& map, std::uint64_t follows) {
          const cluster::revocation_pages& pages = node_.view.pages();
          // Only the first try counts, since a later one may find this request's own write.
          if (details->is_null()) {
            const auto count = std::ranges::count_if(
                members, [&](member_id each) { return cluster::is_revoked(map, pages, each); });
            *details = is_list ? util::json{{"were_revoked", count}} : util::json{{"was_revoked", count > 0}};
          }
          return apply_revocation(map, pages, members, revoked, follows, node_.time.now_ms().value_or(0));
        },
        request, reply, details);
  }

  void list_erasure(const http::request& request, const http::response_handle& reply) {
    const std::vector<member_id> members =
        members_named_in(util::parse_json(request.body).value_or(nullptr), node_.settings.owner.cluster_id);
    if (members.size() != 1) {
      reply.problem(400, R"(The body must name the member as their tokens do, {"sub": "alice"}.)");
      return;
    }
    submit(
        [this, key = cluster::erasure_key(members.front())](cluster::cluster_map& map,
                                                            std::uint64_t follows) {
          return apply_revocation(map, node_.view.pages(), {&key, 1}, true, follows,
                                  node_.time.now_ms().value_or(0));
        },
        request, reply);
  }

  /// The change may put `details` in its answer, beside the map.
  void submit(cluster_controller::edit change, const http::request& request,
              const http::response_handle& reply, const std::shared_ptr<util::json>& details = {}) {
    const write_order order(request);
    if (!order.check(reply)) {
      return;
    }
    const std::optional<std::uint64_t> follows = order.after();
    const millis arrived_ms = reply.arrived_ms();
    const auto still_wanted = [this, reply, follows, arrived_ms] {
      return !reply.client_gone() && (follows || node_.loop.now_ms() - arrived_ms <= max_unordered_wait_ms);
    };
    const auto done = [this, reply, order, details](const std::optional<map_refusal>& refusal) {
      refusal && refusal->status == 307 ? order.redirect(reply, node_.view.map().epoch())
                                        : answer_with_map(reply, details)(refusal);
    };
    const cluster_controller::request wanted{std::move(change), follows, still_wanted, done};
    if (follows || !reply.open()) {
      controller_.submit(wanted);
    } else {
      node_.loop.after(reply.probe_client() - node_.loop.now_ms(),
                       [this, wanted] { controller_.submit(wanted); });
    }
  }

  cluster::node_context node_;
  const feed::feed_publisher& sites_;
  intact_test is_intact_;
  cluster_controller controller_;
};

cluster_routes::cluster_routes(const cluster::node_context& node, etcd& store,
                               const feed::feed_publisher& sites, reviser revise, intact_test is_intact,
                               std::function<bool()> hears_most_origins)
    : state_(std::make_unique<state>(node, store, sites, std::move(revise), std::move(is_intact),
                                     std::move(hears_most_origins))) {}

cluster_routes::~cluster_routes() = default;

bool cluster_routes::handle(const http::request& request, const http::response_handle& reply) {
  if (!request.path.starts_with(root_path)) {
    return false;
  }
  state_->handle(request, request.path.substr(root_path.size()), reply);
  return true;
}

}  // namespace touchline::origin
