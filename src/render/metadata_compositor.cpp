#include "render/metadata_compositor.h"

#include "overlay/compositor.h"

namespace touchline::render {
namespace {

class metadata_source final : public prepared_source {
 public:
  metadata_source(const model::match_info& match, const model::seal& sealed, shared_bytes base)
      : overlays_(match, sealed, std::move(base)) {}

  [[nodiscard]] buffer_chain render(combination variant) const override {
    return {share(overlays_.composite(variant))};
  }
  [[nodiscard]] buffer_chain plain() const override { return {share(overlays_.plain())}; }

 private:
  overlay::compositor overlays_;
};

}  // namespace

std::shared_ptr<const prepared_source> metadata_compositor::prepare(const source_key& /*key*/,
                                                                    const model::match_info& match,
                                                                    const model::seal& sealed,
                                                                    shared_bytes base) {
  return std::make_shared<metadata_source>(match, sealed, std::move(base));
}

}  // namespace touchline::render
