// The things that a band's row is made of. pixels/band_content.h describes their JSON.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>

#include "painter/canvas.h"

namespace touchline::painter {

struct band_context {
  const canvas& target;
  const pixels::paint_job& job;
  colour background;
  colour ink;
  std::string font;  // empty for the usual one
  std::string language;
  std::string& flaw;  // what paint() returns
};

class item {
 public:
  virtual ~item() = default;

  [[nodiscard]] virtual double width() const = 0;
  /// It takes a share of the width that is left over.
  [[nodiscard]] virtual bool grows() const { return false; }
  [[nodiscard]] virtual bool shrinks() const { return false; }
  /// Makes a person's name shorter. False if it cannot.
  virtual bool shorten() { return false; }
  /// Sets its type at this share of the usual size.
  virtual void set_type_scale(double /*share*/) {}
  /// `slot` has the middle of the card's height. It is narrower than width() only if the item shrinks.
  virtual void draw(const rectangle& slot) = 0;
};

std::unique_ptr<item> make_text(const band_context& band, const nlohmann::json& content);
/// Null if the image cannot be read.
std::unique_ptr<item> make_logo(const band_context& band, const nlohmann::json& content);
/// Any other kind.
std::unique_ptr<item> make_graphic(const band_context& band, const nlohmann::json& content);

}  // namespace touchline::painter
