#include "origin/node.h"

#include "feed/shipper.h"
#include "ledger/origin_ledger.h"
#include "net/socket.h"
#include "ops/routes.h"
#include "ops/status.h"
#include "origin/etcd_gateway.h"
#include "origin/map_authority.h"
#include "origin/publishing.h"
#include "origin/requests.h"
#include "origin/routes.h"
#include "placement/origin_loads.h"

namespace touchline::origin {
namespace {

constexpr std::size_t max_connections = 4096;

offload onto(net::workers& thread) {
  return [&thread](std::function<void()> job, std::function<void()> done) {
    thread.run(std::move(job), std::move(done));
  };
}

/// The cluster's own etcd is on the network of its nodes. One that the operator names may be on any.
std::string source_towards_etcd(const cluster::node_settings& settings) {
  const std::string host = net::split_endpoint(settings.peer_listen).host;
  return settings.etcd_members.empty() || host == "0.0.0.0" || host == "::" ? "" : host;
}

class node {
 public:
  explicit node(const cluster::node_context& context)
      : view_(context.view),
        disk_writer_(context.loop, 1, "disk-writer"),
        disk_reader_(context.loop, 1, "disk-reader"),
        video_worker_(context.loop, 1, "sealer"),
        event_worker_(context.loop, 1, "event-parser"),
        scout_worker_(context.loop, 1, "event-scout"),
        etcd_(context.loop, context.settings.etcd, source_towards_etcd(context.settings)),
        publishing_(context.loop, context.peers, context.view, etcd_, context.settings.data_dir,
                    {onto(disk_writer_), onto(disk_reader_), onto(video_worker_), onto(event_worker_),
                     onto(scout_worker_)}),
        shipper_(context, publishing_.feed()),
        ledger_(ledger::make_origin_ledger(context, shipper_)),
        loads_(context.loop, context.view, shipper_),
        status_(context.loop, context.view, shipper_, [this] { return match_figures(); }),
        map_(context, etcd_, shipper_, [this](cluster::cluster_map& next) { return ledger_->revise(next); }),
        publishing_routes_(context.settings.secrets, publishing_.requests()),
        operator_routes_(context.settings.secrets, *ledger_, facts()),
        server_(context.loop,
                {.listen = context.settings.listen,
                 .max_connections = max_connections,
                 .max_body_bytes = max_body_bytes,
                 .certificate_file = context.settings.certificate_file,
                 .key_file = context.settings.key_file},
                [this](const net::request& request, net::exchange reply) { handle(request, reply); }) {}

 private:
  using match_user = std::function<void(const feed::match_info&)>;

  void handle(const net::request& request, const net::exchange& reply) {
    if (!publishing_routes_.handle(request, reply) && !map_.handle(request, reply)) {
      operator_routes_.handle(request, reply);
    }
  }

  ops::node_facts facts() {
    return {
        .healthy = [this] { return publishing_.healthy() && view_.map().epoch() > 0; },
        .with_match = [this](std::string_view name, net::exchange reply,
                             const match_user& use) { with_match(std::string(name), reply, use); },
        .status = [this](net::exchange reply) { status_.serve(reply); },
        .stretches = [this](match_id match, auto done) { ledger_->stretches_of(match, std::move(done)); }};
  }

  void with_match(const std::string& name, const net::exchange& reply, const match_user& use) {
    desk& requests = publishing_.requests();
    requests.submit(look_up_match(requests, name), [this, name, reply, use](const verdict& result) {
      if (result.status == 200) {
        use(publishing_.feed().match(name)->video().info());
      } else {
        reply.problem(result.status, result.text);
      }
    });
  }

  std::vector<ops::match_figures> match_figures() {
    std::vector<ops::match_figures> figures;
    for (const feed::match_head& head : publishing_.feed().heads()) {
      figures.push_back({head.info.name(), head.next, head.info.ended_ms() != 0});
    }
    return figures;
  }

  const cluster::map_view& view_;
  net::workers disk_writer_;
  net::workers disk_reader_;
  net::workers video_worker_;
  net::workers event_worker_;
  net::workers scout_worker_;
  etcd_gateway etcd_;
  publishing publishing_;
  feed::shipper shipper_;
  std::unique_ptr<ledger::origin_ledger> ledger_;
  placement::origin_loads loads_;
  ops::origin_status status_;
  map_authority map_;
  publishing_routes publishing_routes_;
  ops::routes operator_routes_;
  net::http_server server_;
};

}  // namespace

int run(const cluster::node_context& context) {
  node origin(context);
  context.loop.run();
  return 0;
}

}  // namespace touchline::origin
