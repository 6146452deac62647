// A viewer loop's way to the replicas. The mesh belongs to the control loop, so each call is posted to the
// loop_server there, and each of its steps is posted back. Callbacks stay here, and only their ids cross.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <any>

#include "sessions/client/loop_server.h"

namespace touchline::sessions {

class control_link final : public quorum_caller {
 public:
  control_link(const loop_context& loop, util::address<loop_server> server);

  [[nodiscard]] const util::address<control_link>& address() const { return self_.address(); }
  [[nodiscard]] const util::address<loop_server>& server() const { return server_; }

  /// It cannot ask `has_read_enough`, which needs an answer at once.
  void call(shard_id shard, wire::batch batch, call_handlers handlers) override;
  /// As origin_relay::ask.
  void ask_by_origin(shard_id shard, wire::batch batch, std::function<void(const wire::answer&)> on_answer);
  /// `question` runs on the control loop, and must hold nothing of this one's. It is given the server, and a
  /// function to call once with the arguments for `done`.
  template <class Question, class... Results>
  void ask(Question question, std::function<void(Results...)> done) {
    asked_[++last_id_] = std::move(done);
    server_.post([question = std::move(question), back = address(), id = last_id_](loop_server& server) {
      question(server, [back, id](Results... results) {
        back.post([id, ... results = std::forward<Results>(results)](control_link& self) {
          std::any_cast<std::function<void(Results...)>>(std::move(self.asked_.extract(id).mapped()))(
              results...);
        });
      });
    });
  }

  /// So many of its members have been silent for so long that the rest are no read quorum.
  [[nodiscard]] bool silent(shard_id shard) const;
  [[nodiscard]] std::size_t member_count(shard_id shard) const;
  /// Its members get this machine's keepalives, so routine calls to it cost no request.
  [[nodiscard]] bool is_near(shard_id shard) const;
  /// As rpc_channel::unanswered_ms, by the control loop's last word.
  [[nodiscard]] millis unanswered_ms(node_id peer) const;
  [[nodiscard]] const monotonic_totals& totals() const { return *totals_; }

  // For the server.
  void take_answer(std::uint64_t call, const wire::answer& answer);
  void take_step(std::uint64_t call, call_step step, bool success);
  void take_conflict(std::uint64_t call, const wire::conflict& conflict);
  void take_silences(std::shared_ptr<const silences> news) { silences_ = std::move(news); }
  void take_totals(std::shared_ptr<const monotonic_totals> news) { totals_ = std::move(news); }

 private:
  util::scheduler& clock_;
  util::address<loop_server> server_;
  shard_table shards_;
  cluster::peer_set direct_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, call_handlers> calls_;  // a handler may make further calls, and must not move
  absl::flat_hash_map<std::uint64_t, std::any> asked_;
  std::shared_ptr<const silences> silences_ = std::make_shared<silences>();
  std::shared_ptr<const monotonic_totals> totals_ = std::make_shared<monotonic_totals>();
  util::addressee<control_link> self_;
};

}  // namespace touchline::sessions
