#include "admin/origin_status.h"
#include "end_to_end/simulated_nodes.h"
#include "feed/origin/feed_publisher.h"
#include "origin/archive/origin_archive.h"
#include "origin/controller/cluster_controller.h"
#include "origin/ingest/publishing.h"
#include "origin/ingest/routes/routes.h"
#include "origin/lost_matches.h"
#include "origin/totals_finalizer.h"
#include "origin/totals_floor.h"
#include "placement/load_aggregator.h"
#include "sessions/model/shard_layout.h"

namespace touchline::testing {
namespace {

origin::publishing_workers workers_on(util::scheduler& host) {
  const origin::offload soon = [&host](std::function<void()> job, std::function<void()> done) {
    host.after(1, [job = std::move(job), done = std::move(done)] {
      job();
      done();
    });
  };
  return {soon, soon, soon, soon, soon, soon};
}

origin::archive_options archive_on(util::scheduler& host, const cluster::node_settings& settings) {
  const origin::offload soon = workers_on(host).disk_reader;
  return {settings.data_dir, nullptr, settings.archive.mbit_s, soon, soon, soon};
}

class simulated_origin final : public simulated_node {
 public:
  simulated_origin(fake_world& world, const cluster::node_context& context, fake_etcd& store)
      : host_(world[context.settings.self]),
        view_(context.view),
        publishing_(host_, context.time, host_, context.view, store, context.settings.data_dir,
                    workers_on(host_),
                    {.check_wrapping_keys = [this] { return status_.check_wrapping_keys(); }}),
        archive_(host_, host_, publishing_, archive_on(host_, context.settings)),
        shipper_(host_, host_, context.view, context.time, publishing_.feed()),
        ledger_(sessions::make_origin_sessions({host_, host_, context.view, context.time, world.random()},
                                               shipper_)),
        lost_(host_, context.time, publishing_.feed(), [this] { return ledger_->highest_match(); }),
        finalizer_(host_, context.time, publishing_.feed(), publishing_.requests(), *ledger_),
        floor_(host_, context.time, store, publishing_.feed(), *ledger_),
        loads_(host_, context.view, shipper_),
        status_(host_, context.time, context.view, shipper_, facts(context.settings.secrets)),
        controller_(
            host_, store, context.view, std::bind_front(&simulated_origin::silence_ms, this),
            [this](cluster::cluster_map& next) {
              const bool recorded = status_.record_wrapping_keys(next);
              return ledger_->revise(next) || recorded;
            },
            [] { return true; }),
        routes_(context.settings.secrets, publishing_.requests()) {}

  void handle(std::size_t /*loop*/, const http::request& request,
              const http::response_handle& reply) override {
    if (!routes_.handle(request, reply)) {
      reply.problem(404, "Only publishing is simulated.");
    }
  }
  [[nodiscard]] bool healthy() const override {
    return publishing_.healthy() && view_.map().shards_size() > 0 && sessions::short_shards(view_.map()) == 0;
  }

 private:
  [[nodiscard]] std::optional<millis> silence_ms(node_id node) const {
    const std::optional<millis> heard_ms =
        node == view_.self() ? host_.now_ms() : shipper_.last_heard_ms(node);
    return heard_ms ? std::optional(host_.now_ms() - *heard_ms) : std::nullopt;
  }

  admin::origin_facts facts(cluster::keys& keys) {
    return {.keys = keys,
            .problem = [this] { return publishing_.healthy() ? "" : "It is catching up."; },
            .disk_failing = [this] { return publishing_.disk_failing(); },
            .etcd_members = no_members_,
            .current = [this] { return publishing_.feed().current(); },
            .matches = [] { return std::vector<admin::match_figures>(); },
            .last_heard_ms = [this](node_id edge) { return shipper_.last_heard_ms(edge); },
            .report_to_origins =
                std::bind_front(&feed::feed_publisher::report_to_origins, &shipper_, cluster::topic::status)};
  }

  fake_world::node& host_;
  const cluster::map_view& view_;
  std::vector<etcd_member> no_members_;
  origin::publishing publishing_;
  origin::origin_archive archive_;
  feed::feed_publisher shipper_;
  std::unique_ptr<sessions::origin_sessions> ledger_;
  origin::lost_matches lost_;
  origin::totals_finalizer finalizer_;
  origin::totals_floor floor_;
  placement::load_aggregator loads_;
  admin::origin_status status_;
  origin::cluster_controller controller_;
  origin::publishing_routes routes_;
};

}  // namespace

std::unique_ptr<simulated_node> start_origin(fake_world& world, const cluster::node_context& context,
                                             fake_etcd& store) {
  return std::make_unique<simulated_origin>(world, context, store);
}

}  // namespace touchline::testing
