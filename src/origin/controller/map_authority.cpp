#include "origin/controller/map_authority.h"

#include <map>

#include "admin/routes.h"
#include "cluster/map_check.h"
#include "cluster/map_json.h"
#include "origin/controller/cluster_controller.h"

namespace touchline::origin {
namespace {

constexpr std::string_view root_path = "/v1/cluster";

/// From /{machines|sites}/NAME/{drain|undrain|remove}.
cluster_controller::edit parse_order(std::string_view path) {
  static const std::map<std::string_view, map_scope> scopes{{"machines", map_scope::machine},
                                                            {"sites", map_scope::site}};
  static const std::map<std::string_view, map_order> orders{
      {"drain", map_order::drain}, {"undrain", map_order::undrain}, {"remove", map_order::remove}};
  const admin::path_parts parts = admin::split_path(path);
  if (parts.size() != 3 || !scopes.contains(parts[0]) || !orders.contains(parts[2])) {
    return nullptr;
  }
  return [scope = scopes.at(parts[0]), name = std::string(parts[1]), order = orders.at(parts[2])](
             cluster::cluster_map& map) { return carry_out(map, order, scope, name); };
}

}  // namespace

class map_authority::state {
 public:
  state(const cluster::node_context& node, etcd& store, const feed::feed_publisher& sites, reviser revise)
      : node_(node),
        sites_(sites),
        keeper_(node.loop, store, node.view, std::bind_front(&state::silence_ms, this), std::move(revise)) {}

  void handle(const http::request& request, std::string_view path, const http::response_handle& reply) {
    const cluster::keys& secrets = node_.settings.secrets;
    if (request.verb == http::method::get
            ? !admin::authorise_read(request, reply, secrets)
            : !admin::authorise(request, reply, secrets.operator_token, "operator")) {
      return;
    }
    if (request.verb == http::method::get && path.empty()) {
      describe(reply);
    } else if (request.verb == http::method::put && path == "/roster") {
      take_roster(request.body, reply);
    } else if (cluster_controller::edit order = parse_order(path);
               order && request.verb == http::method::post) {
      submit(std::move(order), reply);
    } else {
      reply.problem(404,
                    "There is no such route. Use GET /v1/cluster, PUT /v1/cluster/roster, or POST "
                    "/v1/cluster/{machines|sites}/NAME/{drain|undrain|remove}.");
    }
  }

 private:
  [[nodiscard]] std::optional<millis> silence_ms(node_id id) const {
    const std::optional<millis> heard_ms =
        id == node_.view.self() ? node_.loop.now_ms() : sites_.last_heard_ms(id);
    return heard_ms ? std::optional(node_.loop.now_ms() - *heard_ms) : std::nullopt;
  }

  void describe(const http::response_handle& reply) const {
    if (node_.view.map().epoch() == 0) {
      reply.problem(503, "This origin has not read the map yet. Ask another.");
      return;
    }
    util::json document = cluster::to_json(node_.view.map());
    for (node_id id = 0; node_.view.knows(id); ++id) {
      const std::optional<millis> silent_ms = silence_ms(id);
      document["nodes"][id]["heard_ms_ago"] = silent_ms ? util::json(*silent_ms) : util::json();
    }
    reply.json(200, util::dump(document));
  }

  void take_roster(std::string_view body, const http::response_handle& reply) {
    std::optional<cluster::cluster_map> roster =
        cluster::roster_from_json(util::parse_json(body).value_or(util::json()));
    if (!roster) {
      reply.problem(400, "The body must list `sites` and `nodes` as GET /v1/cluster does, each name once.");
      return;
    }
    submit(
        [roster = std::move(*roster)](cluster::cluster_map& map) {
          std::optional<map_refusal> refusal = extend(map, roster);
          if (!refusal) {
            cluster::readdress(map, roster);
          }
          return refusal;
        },
        reply);
  }

  void submit(cluster_controller::edit change, const http::response_handle& reply) {
    keeper_.submit(std::move(change), [this, reply](const std::optional<map_refusal>& refusal) {
      if (refusal) {
        reply.problem(refusal->status, refusal->detail);
      } else {
        describe(reply);
      }
    });
  }

  cluster::node_context node_;
  const feed::feed_publisher& sites_;
  cluster_controller keeper_;
};

map_authority::map_authority(const cluster::node_context& node, etcd& store,
                             const feed::feed_publisher& sites, reviser revise)
    : state_(std::make_unique<state>(node, store, sites, std::move(revise))) {}

map_authority::~map_authority() = default;

bool map_authority::handle(const http::request& request, const http::response_handle& reply) {
  if (!request.path.starts_with(root_path)) {
    return false;
  }
  state_->handle(request, request.path.substr(root_path.size()), reply);
  return true;
}

}  // namespace touchline::origin
