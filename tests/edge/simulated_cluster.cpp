// The parts of a simulated_cluster that only the real feed needs.
#include "edge/simulated_cluster.h"

#include "ctl/cluster_file.h"
#include "edge/viewer_loop.h"
#include "support/edge_routes.h"
#include "util/bytes.h"

namespace touchline::testing {
namespace {

constexpr const char* member_secret = "the secret that signs members' tokens";

/// What the control loop has only for loops on other threads.
struct control_ends {
  control_ends(simulated_edge& machine, const cluster::node_context& context)
      : mirrors(machine.host, machine.inbox, machine.real_feed(), context.view, context.time,
                context.settings.secrets),
        operators(machine.host, machine.inbox,
                  [](const auto& /*request*/, const auto& reply) { reply.abort(); }) {}

  edge::mirror_source mirrors;
  http::posted_handler operators;
};

struct further_loop final : simulated_loop {
  further_loop(simulated_edge& machine, const cluster::node_settings& settings,
               std::shared_ptr<control_ends> shared, loop_index place, node_id id)
      : simulated_loop(machine, id),
        ends(std::move(shared)),
        known(host, inbox, ends->mirrors),
        viewers({settings, machine.control, ends->mirrors, machine.real_sessions(), nullptr,
                 ends->operators.address()},
                place, host, inbox, known, *this) {}

  std::shared_ptr<control_ends> ends;
  edge::mirror known;
  edge::viewer_loop viewers;
};

}  // namespace

/// By a hash, as the kernel deals them out.
std::uint32_t simulated_cluster::loop_accepting(std::uint64_t connection) const {
  return util::stable_hash(connection, 0) % loops_;
}

std::uint32_t simulated_cluster::loop_for(std::string_view target, std::uint32_t accepting) const {
  return edge::loop_for_target(target, loops_).value_or(accepting);
}

std::string simulated_cluster::token_of(std::uint64_t person) const {
  // A member's token expires by the real clock, which can be years from the simulated one.
  constexpr millis twenty_years_ms = millis{20} * 365 * 86'400'000;
  const std::string name = std::to_string(person);
  return shipper_ ? ctl::mint_member_token(member_secret, name, twenty_years_ms) : name;
}

member_id simulated_cluster::member_of(std::uint64_t person) const {
  return shipper_ ? auth::member_named_in({{"sub", person}}, "").value() : person;
}

void simulated_cluster::change_match(const std::function<void(model::match_info&)>& change) {
  model::match_info& info = agreed_.matches.front().info;
  change(info);
  info.mutable_choices()->set_revision(info.choices().revision() + 1);
  tell_shipper();
}

void simulated_cluster::set_video(const std::string& bytes) {
  in_each_seal.set_base_hash(store(bytes));
  in_each_seal.set_peak_bits_per_s(
      std::max<std::uint64_t>(in_each_seal.peak_bits_per_s(), bytes.size() * 8000 / segment_period_ms));
}

void simulated_cluster::create_match(std::size_t segment_bytes) {
  in_each_seal.set_match(match);
  in_each_seal.set_duration_ms(segment_period_ms);
  in_each_seal.set_timescale(1000);
  set_video(std::string(segment_bytes, 'x'));
  agreed_.matches.emplace_back();
  change_match([](model::match_info& info) {
    info.set_id(match);
    info.set_name("match");
    *info.mutable_choices() = twenty_by_twenty();
  });
}

void simulated_cluster::add_router(simulated_edge& machine) {
  if (!unused_loop_) {
    unused_loop_ = std::make_shared<io::loop>();
    settings_ = {.secrets = {.member_secrets = {member_secret}, .session_keys = keys_},
                 .sign_in = {.accept_member_secret = true}};
  }
  const cluster::node_context context = machine.node_context(settings_, *unused_loop_);
  routers_.emplace_back(std::bind_front(
      &edge_routes::handle, std::make_shared<edge_routes>(context, machine.core, machine.real_sessions())));
  const auto ends = loops_ > 1 ? std::make_shared<control_ends>(machine, context) : nullptr;
  for (std::uint32_t index = 1; index < loops_; ++index) {
    const auto id = static_cast<node_id>(outsider() + 1 + further_loops_.size());
    const auto added =
        std::make_shared<further_loop>(machine, settings_, ends, loop_index{index, loops_}, id);
    further_loops_.push_back(added);
    routers_.emplace_back(std::bind_front(&edge::viewer_loop::handle, &added->viewers));
  }
}

void simulated_cluster::seal() {
  const segment_number number = agreed_.matches.front().next++;
  in_each_seal.set_number(number);
  in_each_seal.set_sealed_ms(world[origin_].wall_ms());
  agreed_.seals[{match, number}] = std::make_shared<const model::seal>(in_each_seal);
  tell_shipper();
}

void simulated_cluster::tell_shipper() {
  world[origin_].after(world.between(0, 10), [this] { agreed_.watchers.begin()->second(match); });
}

}  // namespace touchline::testing
